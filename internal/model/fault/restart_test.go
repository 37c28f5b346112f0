package fault_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/model/project"
)

func TestACrashResetsWhatARealRestartDoes(t *testing.T) {
	for name, c := range map[string]struct {
		step, invariant string
		holds           bool
	}{
		"a global that is only written":      {"saved := sold;", "saved >= sold[1]", false},
		"to a choice that is not the least":  {"", "sold[1] <= size[1]", false},
		"to the choice that the run made":    {"", "sold[1] = 0 => free[1] = size[1]", true},
		"to that choice, and not to its end": {"size := 9;", "free[1] <= 2", true},
	} {
		dir := t.TempDir()
		text := `---- MODULE seats ----
EXTENDS Integers, Instep
(* --mpcal seats {
    archetype Office(ref saved)
    variables
        size \in 0..2,  \* @durable
        sold = 0,       \* @durable
        free = size;
    { run: while (TRUE) { await free > 0; free := free - 1; sold := sold + 1; ` + c.step + ` }; }
    variables saved = 0;
    process (Server \in {1}) == instance Office(ref saved);
} *)
Inv == ` + c.invariant + `
====
---- CONFIG seats ----
INVARIANT Inv
CONSTANT MaxCrashes = 1
CHECK_DEADLOCK FALSE
====`
		if err := os.WriteFile(filepath.Join(dir, "seats.tla"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		p, err := project.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		report, err := check.All(t.Context(), p, check.Plan(p), check.Options{})
		if want := map[bool]string{true: "ok: ", false: "Inv is violated"}[c.holds]; err != nil || !strings.Contains(report.String(), want) {
			t.Errorf("%s: %v, %.200v", name, err, report)
		}
	}
}
