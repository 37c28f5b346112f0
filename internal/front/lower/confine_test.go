package lower

import (
	"fmt"
	"strings"
	"testing"
)

// Each of these removes or changes the key "z" only in states that the model does not reach.
func TestConfineRefusesWhatItCannotJudgeInEveryState(t *testing.T) {
	for _, statement := range []string{
		`f := [k \in DOMAIN f \ {"z"} |-> f[k]]`,
		`f := Dropped(f)`,
		`f := IF "z" \in DOMAIN f THEN <<>> ELSE f`,
		`f := RemoveAll(f, {"z"} \cap DOMAIN f)`,
		`f := RemoveAll(f, {k \in DOMAIN f : k = "z"})`,
		`with (dead = {"z"} \cap DOMAIN f, same = dead) { f := RemoveAll(f, same) }`,
		`with (g = Remove(f, "z")) { f := g }`,
		`f := <<>>`,
		`other := {"z"} \cap DOMAIN f; f := RemoveAll(f, other)`,
		`with (dead = other) { f := RemoveAll(f, dead) }; other := {"z"} \cap DOMAIN f`,
		`for (i \in 1..(IF "z" \in DOMAIN f THEN 2 ELSE 1)) { f := Remove(f, <<"a", "z">>[i]) }`,
	} {
		opts, _ := writeChunk(t, fmt.Sprintf(`Dropped(g) == Remove(g, "z")
			(* --mpcal M { variables f = "a" :> 0, other = {};
			process (P = 1) { l: Confine(f, {"a"}); %s } } *)`+"\n", statement))
		if _, err := Load(opts); err == nil || !strings.Contains(err.Error(), "cannot tell which keys of f") {
			t.Errorf("%s gives %v", statement, err)
		}
	}
}

func TestConfineRefusesAVariableThatIsNotMarked(t *testing.T) {
	for statement, want := range map[string]string{
		`other := other + 1`: "cannot use `other`",
		`other := 1`:         "cannot use `other`",
		`for (i \in 1..2) { if (i = 2) { Set(other) } }`:   "cannot use `other`",
		`either { skip } or { marked := 1 || other := 1 }`: "cannot use `other`",
		`f["a"] := other`:                     "cannot use `other`",
		`f["a"] := Other`:                     "cannot use `other`",
		`with (x = other) { marked := x }`:    "cannot use `other`",
		`if (other = 0) { f["a"] := 1 }`:      "cannot use `other`",
		`out := 1`:                            "cannot use `sent`",
		`marked := out`:                       "cannot use `sent`",
		`f["a"] := marked; Set(marked)`:       "",
		`assert other = 0; print other`:       "",
		`if (other = 0) { history := other }`: "",
		`with (x = before) { f["a"] := x }`:   "",
	} {
		opts, _ := writeChunk(t, fmt.Sprintf(`(* --mpcal M { define { Other == other } macro Set(v) { v := 1 }
			mapping macro Plain { read { yield $variable } write { yield $value } }
			archetype A(ref out, ref other) variables keys = {"a"}, strayed = FALSE,
			f = "a" :> 0, marked = 0, \* @confined
			history = 0; \* @ghost
			{ l: with (before = other) { Confine(f, keys, strayed); %s }; m: other := 2 }
			variables sent = 0, other = 0;
			process (P = 1) == instance A(ref sent, ref other) mapping sent via Plain; } *)`+"\n", statement))
		if _, err := Load(opts); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", statement, err)
		}
	}
}
