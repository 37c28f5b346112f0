package lower

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/front/ir"
)

var expectedVerdict = regexp.MustCompile(`\\\* want: (.*)`)

// TestMeaning model-checks the chunks in testdata/meaning. Each has a line
// `\* want: VERDICT`, with the number of distinct states after "ok", or `\* want: refused`.
func TestMeaning(t *testing.T) {
	for name, chunk := range chunks(t, "testdata/meaning/*.txt") {
		t.Run(name, func(t *testing.T) {
			opts, _ := writeChunk(t, chunk)
			d, err := Load(opts)
			if err != nil {
				t.Fatal(err)
			}
			checkWellFormed(t, d)
			r, err := explore.Check(t.Context(), d, explore.Options{Workers: 1})
			got := string(r.Verdict)
			if err != nil {
				got = "refused"
			} else if r.Verdict == explore.OK {
				got = fmt.Sprint("ok ", r.Distinct)
			}
			if want := expectedVerdict.FindStringSubmatch(chunk)[1]; got != want {
				t.Errorf("got %s, want %s\n%v %v", got, want, r.Errors, err)
			}
		})
	}
}

func TestEdits(t *testing.T) {
	for assignment, want := range map[string]ir.Edit{
		`x := y`:                       ir.EditCopy,
		`x := Append(y, 1)`:            ir.EditSet,
		`x[1] := Append(x[2], 1)`:      ir.EditSet,
		`x := x @@ (1 :> 2)`:           ir.EditSet,
		`x[y].q := Append(x[y].q, 1)`:  ir.EditAppend,
		`x[1] := Append(@, 1)`:         ir.EditAppend,
		`g[self] := Tail(g[self])`:     ir.EditTail,
		`x := (1 :> 2) @@ x`:           ir.EditPut,
		`x := y @@ x`:                  ir.EditMerge,
		`x := {1} \cup x`:              ir.EditUnion,
		`x := x \ {1}`:                 ir.EditMinus,
		`x := Remove(x, 1)`:            ir.EditRemove,
		`x := SubSeq(x, 2, 3)`:         ir.EditSubSeq,
		`y := 1 || x := LogDrop(x, 1)`: ir.EditLogDrop,
		`Push(x)`:                      ir.EditConcat,
	} {
		opts, _ := writeChunk(t, `(* --mpcal A { macro Push(q) { q := q \o <<1>> }
			archetype B(ref g[_]) variables x, y; { l: `+assignment+` }
			variable v; process (P \in {1}) == instance B(ref v[_]); } *)`+"\n")
		d, err := Load(opts)
		if err != nil {
			t.Fatal(err)
		}
		body := d.Processes[0].Steps[0].Body
		if got := body[len(body)-2].(*ir.Assign).Edit; got != want {
			t.Errorf("%s: got edit %d, want %d", assignment, got, want)
		}
	}
}

func TestProductionConstantsAndLaterExpressions(t *testing.T) {
	opts, _ := writeChunk(t, "CONSTANTS Given, ModelOnly\nTwice == 2 * Given\nLimit == 1\n")
	opts.Constants = map[string]string{"Given": "3", "Limit": "Twice + 1"}
	loaded, err := Open(opts)
	if err != nil {
		t.Fatal(err)
	}
	e, err := loaded.Expr("probe", "<<Given, Limit, ModelOnly>>")
	if err != nil {
		t.Fatal(err)
	}
	if given, limit, unset := e.Args[0].Def, e.Args[1].Def, e.Args[2].Def; given.Body.Int != 3 || limit.Body.Op != ir.OpAdd || unset.Body != nil {
		t.Errorf("got %+v, %+v and %+v", given.Body, limit.Body, unset.Body)
	}
	if _, err := loaded.Expr("probe", "1 + Limits"); fmt.Sprint(err) != "probe:1:5: `Limits` is not defined\n    hint: did you mean `Limit`?" {
		t.Errorf("got %v", err)
	}
	opts.Constants = map[string]string{"Givens": "3"}
	if _, err := Load(opts); err == nil {
		t.Error("a value for an unknown constant was accepted")
	}
}

func TestGuideExample(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/language.md")
	if err != nil {
		t.Fatal(err)
	}
	example := regexp.MustCompile("(?s)```tla\n(.*?)```").FindSubmatch(guide)[1]
	opts, _ := writeChunk(t, "-- Queue.tla --\n"+string(example)+"-- M.cfg --\nINVARIANT InRange\n")
	opts.Module = filepath.Join(filepath.Dir(opts.Module), "Queue.tla")
	d, err := Load(opts)
	if err != nil {
		t.Fatal(err)
	}
	// 13 contents of the queue, for each of 4 values of last.
	if r, err := explore.Check(t.Context(), d, explore.Options{Workers: 1}); err != nil || r.Verdict != explore.OK || r.Distinct != 52 {
		t.Errorf("got %+v, %v", r, err)
	}
}
