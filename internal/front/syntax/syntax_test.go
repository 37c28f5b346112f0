package syntax

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"instep/internal/front/diag"
)

// show prints an expression as nested lists, so that a test can state its shape.
func show(e *Expr) string {
	kinds := map[ExprKind]string{
		Select: "!", Index: "index", Field: ".", Tuple: "tuple", Set: "set", Filter: "filter", Map: "map", Func: "func",
		FuncSet: "->", Record: "record", RecordSet: "records", Except: "except", If: "if", Case: "case", Let: "let",
		Lambda: "lambda", Square: "square", Angle: "angle",
	}
	switch {
	case e.Kind == Number:
		return fmt.Sprint(e.Int)
	case e.Kind == String:
		return fmt.Sprintf("%q", e.Text)
	case e.IsName():
		return e.Text
	}
	parts := []string{kinds[e.Kind] + strings.Trim(e.Text, "`")}
	for _, n := range e.Names {
		parts = append(parts, n.Text)
	}
	for _, b := range e.Bounds {
		for _, n := range b.Names {
			parts = append(parts, n.Text)
		}
		if b.Set != nil {
			parts = append(parts, "in", show(b.Set))
		}
	}
	for _, d := range e.Defs {
		parts = append(parts, d.Name.Text, show(d.Body))
	}
	for _, a := range e.Args {
		parts = append(parts, show(a))
	}
	for _, u := range e.Updates {
		parts = append(parts, show(&Expr{Kind: Tuple, Args: u.Path}), show(u.Value))
	}
	return "(" + strings.Join(parts, " ") + ")"
}

func TestExpressions(t *testing.T) {
	for src, want := range map[string]string{
		`a + b * c - d`:                  `(+ a (- (* b c) d))`,
		`a - b - c`:                      `(- (- a b) c)`,
		`-a % b`:                         `(% (-. a) b)`,
		`~a = b /\ c /\ d => e`:          `(=> (/\ (~ (= a b)) c d) e)`,
		`A \X B \X C`:                    `(\X A B C)`,
		`(A \X B) \X C`:                  `(\X (\X A B) C)`,
		`k :> v @@ f`:                    `(@@ (:> k v) f)`,
		`DOMAIN f \ {k}`:                 `(\ (DOMAIN f) (set k))`,
		`f[a, b].c'`:                     `(' (.c (index f (tuple a b))))`,
		`q=<<<<>>>>`:                     `(= q (tuple (tuple)))`,
		`<<x<1>>`:                        `(tuple (< x 1))`,
		`{x \in S : P}`:                  `(filter x in S P)`,
		`{<<x, y>> \in S : P}`:           `(filter x y in S P)`,
		`{x + y : x, y \in S}`:           `(map x in S y in S (+ x y))`,
		`[x, y \in S |-> 0]`:             `(func x in S y in S 0)`,
		`[f EXCEPT ![1].a = @, !.b = 2]`: `(except f (tuple 1 "a") @ (tuple "b") 2)`,
		`[][A]_<<x, y>> /\ WF_I!v(N)`:    `(/\ ([] (square A (tuple x y))) (WF_ N (!v I)))`,
		`CASE a -> 1 [] OTHER -> 2`:      `(case a 1 2)`,
		`LET a ++ b == 1 c == 2 IN c`:    `(let ++ 1 c 2 c)`,
		`Fold(+, LAMBDA x : x, \hff)`:    `(Fold + (lambda x x) 255)`,
		`∀ x ∈ ℕ : ⟨x⟩ ≠ [a ↦ 1] ∧ ¬y`:        `(\A x in Nat (/\ (# (tuple x) (record a 1)) (~ y)))`,
		"/\\ a\n/\\ \\/ b\n   \\/ c\n/\\ d":   `(/\ a (\/ b c) d)`,
		"/\\ \\A x \\in S : a\n/\\ b":         `(/\ (\A x in S a) b)`,
		"  /\\ a\n  /\\ b\n=> c":              `(=> (/\ a b) c)`,
		"\t/\\ a => b\r\n        /\\ c":       `(/\ (=> a b) c)`,
		"\uFEFF" + `"a\"b" (* x (* y *) *) `:  `"a\"b"`,
		"/\\ IF a THEN b ELSE c\n/\\ d \\* e": `(/\ (if a b c) d)`,
	} {
		e, err := ParseExpr("e", src)
		if err != nil {
			t.Errorf("%s: %v", src, err)
		} else if got := show(e); got != want {
			t.Errorf("%s\n got %s\nwant %s", src, got, want)
		}
	}
}

func TestBadExpressions(t *testing.T) {
	for src, want := range map[string]string{
		`a /\ b \/ c`:                      "e:1:8: `\\/` after `/\\` needs parentheses",
		`a = b = c`:                        "e:1:7: `=` after `=` needs parentheses",
		`[a |-> 1, a |-> 2]`:               "e:1:11: field `a` is given twice",
		`"abc`:                             "e:1:1: this string is not closed",
		`1 + (* 2`:                         "e:1:5: this comment is never closed",
		`99999999999999999999`:             "e:1:1: this number does not fit in 64 bits",
		"1 +\n  ?":                         "e:2:3: unexpected character '?'",
		strings.Repeat("(", 1e6):           "nested more than 1000 levels deep",
		strings.Repeat("1+", 1e5) + "1":    "nested more than 1000 levels deep",
		"f" + strings.Repeat("[1]", 1e5):   "nested more than 1000 levels deep",
		strings.Repeat("WF_", 1e5) + "(a)": "nested more than 1000 levels deep",
	} {
		if _, err := ParseExpr("e", src); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: got %v, want %s", src, err, want)
		}
	}
}

const annotated = `---- MODULE M ----
\* How many there are.
\* @type: Int ->
\*   Bool;
CONSTANTS N,
          K \* @type: Str;
(* --mpcal M {
  archetype A(ref net[_])
    variables
      \* Mentioning @ghost in prose marks nothing.
      a = 1,
      \* @durable @ghost the log
      b = <<1,
            2>>, \* @type: Seq(Int);
      c; \* @durable
  { l: skip }
} *)
THEOREM T == ASSUME NEW x \in Nat PROVE x = x
<1>1. x = x
  <2> DEFINE Hidden == 1
  <2> QED OBVIOUS
<1> QED BY <1>1 DEF T
\* BEGIN TRANSLATION
Ignored == ???
\* END TRANSLATION
Last == 1 \* @expose
====`

func TestNotesProofsAndTranslations(t *testing.T) {
	m, err := ParseModule("M.tla", []byte(annotated))
	if err != nil {
		t.Fatal(err)
	}
	got := map[string]Notes{}
	for _, d := range m.Decls {
		got[d.Name.Text] = d.Notes
	}
	for _, v := range m.Algorithm.Archetypes[0].Vars {
		got[v.Name.Text] = v.Notes
	}
	want := map[string]Notes{
		"N":    {Doc: "How many there are.", Type: "Int -> Bool"},
		"T":    {},
		"K":    {Type: "Str"},
		"a":    {Doc: "Mentioning @ghost in prose marks nothing."},
		"b":    {Doc: "the log", Marks: []string{"durable", "ghost"}, Type: "Seq(Int)"},
		"c":    {Marks: []string{"durable"}},
		"Last": {Marks: []string{"expose"}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

const config = `SPECIFICATION Spec \* a comment
CONSTANTS N = -3 S = {a, "b", {}} Nat <- [M]Small
INVARIANTS A B CHECK_DEADLOCK FALSE`

func TestConfig(t *testing.T) {
	c, err := ParseConfig("M.cfg", []byte(config))
	if err != nil {
		t.Fatal(err)
	}
	k := c.Constants
	got := fmt.Sprintln(c.Specification.Text, show(k[0].Value), show(k[1].Value), k[2].Module.Text, k[2].Replacement.Text, len(c.Invariants), c.SkipDeadlock)
	if want := "Spec -3 (set a \"b\" (set)) M Small 2 true\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestCorpusParses(t *testing.T) {
	files, _ := filepath.Glob("../../../../shared/corpus/*/*.*")
	if len(files) == 0 {
		t.Skip("no corpus")
	}
	for _, file := range files {
		src, err := os.ReadFile(file)
		switch {
		case err != nil || strings.Contains(file, "/reject-"):
		case filepath.Ext(file) == ".tla":
			_, err = ParseModule(file, src)
		case filepath.Ext(file) == ".cfg":
			_, err = ParseConfig(file, src)
		}
		if err != nil {
			t.Error(err)
		}
	}
}

// FuzzParse checks that any text gives a tree or an error with a position, and never a panic.
func FuzzParse(f *testing.F) {
	f.Add(annotated)
	f.Add(config)
	f.Add("---- MODULE M ----\n(* --algorithm A variables x \\in {1}; begin l: either x := 1 or with y = 2 do skip end with end either end algorithm *)\n====")
	f.Add(`LET f[x \in S] == CASE x -> [f EXCEPT !.a = @] IN {I(1)!g(+) : <<a, b>> \in T}`)
	f.Fuzz(func(t *testing.T, src string) {
		_, moduleErr := ParseModule("f", []byte(src))
		_, configErr := ParseConfig("f", []byte(src))
		_, exprErr := ParseExpr("f", src)
		for _, err := range []error{moduleErr, configErr, exprErr} {
			var list diag.List
			if err != nil && (!errors.As(err, &list) || list[0].Line < 1 || list[0].Col < 1) {
				t.Errorf("error without a position: %v", err)
			}
		}
	})
}

func TestAFileInUTF16IsCalledSo(t *testing.T) {
	wide := "\xff\xfe" + strings.Join(strings.Split("---- MODULE M ----\r\n====\r\n", ""), "\x00") + "\x00"
	if _, err := ParseModule("M.tla", []byte(wide)); err == nil || !strings.Contains(err.Error(), "UTF-16") {
		t.Error(err)
	}
}
