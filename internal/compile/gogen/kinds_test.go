package gogen_test

import (
	"slices"
	"strings"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// TLC refuses to compare values of different kinds, unless one is a model value.
func TestComparisonsAcrossKinds(t *testing.T) {
	t.Parallel()
	const refused = "refused"
	cases := [][2]string{
		{`n = s`, refused}, {`n # s`, refused}, {`1 = "a"`, refused}, {`n = TRUE`, refused}, {`ints = <<>>`, refused}, {`f = {}`, refused},
		{`any = s`, refused}, {`any # n`, "FALSE"}, {`late = s`, refused}, {`unset = s`, "FALSE"}, {`nil = n`, "FALSE"},
		{`f = <<1>>`, "FALSE"}, {`n <=> n`, refused}, {`n = 2 /\ n = s`, "FALSE"}, {`LET same == any = s IN n = 2 /\ (same \/ ~same)`, "FALSE"},

		{`s \in ints`, refused}, {`s \notin ints`, refused}, {`n \in {"a", "b"}`, refused}, {`any \in {s}`, refused}, {`any \in ints`, "TRUE"},
		{`late \in {s}`, refused}, {`s \in none`, "FALSE"}, {`nil \in ints`, "FALSE"}, {`unset \in ints`, "FALSE"},
		{`n \in {s, 1}`, "TRUE"}, {`s \in {nil, 1}`, "FALSE"}, {`s \in {TRUE, "b", {1}}`, "FALSE"}, {`s \in {any, 2}`, refused}, {`n \in {s} \cup ints`, "TRUE"},
		{`s \in 1..n`, refused}, {`s \in 2..n`, "FALSE"}, {`s \in Nat`, refused}, {`s \in Int`, refused}, {`any \in STRING`, refused}, {`n \in BOOLEAN`, refused},
		{`any \in Nat`, "TRUE"}, {`nil \in Nat`, "FALSE"}, {`nil \in STRING`, "FALSE"}, {`unset \in Int`, "FALSE"},
		{`s \in DOMAIN f`, refused}, {`s \in DOMAIN <<n>>`, refused}, {`n \in DOMAIN [a |-> n]`, refused}, {`nil \in DOMAIN f`, "FALSE"},
		{`n \in Seq(Nat)`, refused}, {`any \in SUBSET ints`, refused}, {`any \in [a : Nat]`, refused}, {`<<s>> \in Seq(Nat)`, refused},
		{`nil \in Seq(Nat)`, "FALSE"}, {`nil \in SUBSET ints`, "FALSE"}, {`nil \in [a : Nat]`, "FALSE"}, {`nil \in [ints -> ints]`, "FALSE"},

		{`{s} \subseteq ints`, refused}, {`{s} \cap ints = {}`, refused}, {`{s} \ ints = {}`, refused}, {`{s} \ none = {}`, "FALSE"},
		{`{any} \ {s} = {}`, refused}, {`{any} \ {n} = {}`, "TRUE"},
		{`nil \in {Nil} \cup [a : Nat]`, "TRUE"}, {`[a |-> n] \in {Nil} \cup [a : Nat]`, "TRUE"}, {`late \in Nat \cup {Nil}`, "TRUE"},
		{`TRUE; ints := ints \ {s}`, refused}, {`TRUE; none := none \ {s}`, "TRUE"},
		{`(f @@ (s :> 1))[s] = 1`, "TRUE"}, {`[f EXCEPT ![s] = 2] = f`, "TRUE"},
	}
	var archetypes []string
	for _, c := range cases {
		archetypes = append(archetypes, `() variables n = 1, s = "a", ints = {1, 2}, none = {1}, f = (5 :> 1), any = "a", late, unset, nil = Nil; `+
			`{ k: any := 1; late := 1; none := {}; l: print `+c[0]+`; m: unset := 1; }`)
	}
	c := compileAndRun(t, module(`CONSTANT Nil`, "", "", archetypes...), "[constants]", `Nil = "Nil"`)
	design := must(lower.Load(c.project.Production(nil)))
	placed := must(layout.Of(design, c.project.Settings))
	for i, o := range c.outcomes {
		compiled := strings.Join(o.Printed, "")
		if strings.Contains(o.Fault, "step l") {
			compiled = refused
		}
		var evaluated string
		m := eval.New(design).Machine()
		m.Print = func(text string) { evaluated = text }
		var state eval.State
		keep := func(s eval.State) bool { state = s.Clone(); return false }
		err := m.Init(keep)
		for _, step := range placed.Roles[i].Processes[0].Steps[:2] {
			if err != nil {
				t.Fatal(err)
			}
			err = m.StepAction(step, value.Int(int64(i+1))).Successors(slices.Clone(state), keep)
		}
		if err != nil {
			evaluated = refused
		}
		if want := cases[i][1]; compiled != want || evaluated != want {
			t.Errorf("%s: want %s; compiled %s (%s), evaluated %s (%v)", cases[i][0], want, compiled, o.Fault, evaluated, err)
		}
	}
}
