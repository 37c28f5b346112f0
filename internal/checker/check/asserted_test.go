package check

import (
	"os"
	"path/filepath"
	"testing"

	"instep/internal/model/project"
)

func TestAnAssertionMayUseANameOfALet(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"M.cfg": "SPECIFICATION Spec\nCHECK_DEADLOCK FALSE\n", "M.tla": `---- MODULE M ----
EXTENDS Integers, TLC, Instep
Doubled(n) == LET twice == 2 * n IN CASE Assert(twice >= n, "it has shrunk") -> twice
Packed(n) == Encode([count |-> n], [count: Int])
(* --mpcal M {
    archetype Node() variables x = 1, row = ""; { l: while (x < 9) { x := Doubled(x); row := Packed(x); } }
    process (A = 1) == instance Node();
} *)
====`} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p, err := project.Open(dir)
	must(t, err)
	r, err := All(t.Context(), p, Plan(p), Options{})
	if must(t, err); r.Violation() {
		t.Error(r)
	}
}
