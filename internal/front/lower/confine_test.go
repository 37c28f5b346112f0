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
