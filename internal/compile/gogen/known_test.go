package gogen_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

func TestTryContainsAMacroThatReadsAnEarlierPartOfItsAssignment(t *testing.T) {
	t.Parallel()
	c := compileAndRun(t, `---- MODULE T ----
EXTENDS Integers, Instep
(* --mpcal T {
    mapping macro PerItem { read { yield $variable; } write { yield $value \div count; } }
    archetype Meter(ref mean, ref items) variables n = 0, failed = FALSE; {
    run: if (n = 0) { Try(failed); items := n || mean := 100; }; assert failed;
    }
    variables total = 0, count = 1;
    process (Server = 1) == instance Meter(ref total, ref count) mapping @1 via PerItem;
} *)
====`)
	var wrong error
	if fault := c.outcomes[0].Fault; strings.Contains(fault, "division by zero") {
		wrong = errors.New(fault)
	} else {
		c.agree(t)
	}
	known.Issue(t, "try-misses-a-macro-behind-a-simultaneous-assignment", wrong)
}

func TestAMacroUnderTryMayKeepAGhost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, keeping, refusal string }{
		{"a condition", `if (seen < $value) { seen := $value; }`, "seen is a ghost"},
		{"an assertion", `seen := seen + $value; assert seen >= $variable`, "uses a variable after it has changed it"},
	} {
		t.Run(c.name, func(t *testing.T) {
			generate := func(try string) error {
				dir := t.TempDir()
				writeFile(t, filepath.Join(dir, "T.tla"), `---- MODULE T ----
EXTENDS Integers, Instep
(* --mpcal T {
    mapping macro Adding { read { yield $variable; } write { `+c.keeping+`; yield $variable + $value; } }
    archetype Meter(ref sum) variables n = 1, failed = FALSE; { run: if (n > 0) { `+try+` sum := n; }; }
    variables total = 0,
        \* @ghost
        seen = 0;
    process (Server = 1) == instance Meter(ref total) mapping @1 via Adding;
} *)
====`)
				_, err := build.Source(t.Context(), build.Options{Project: must(project.Open(dir)), Emit: filepath.Join(dir, "go"), Unchecked: true})
				return err
			}
			if err := generate(""); err != nil {
				t.Fatalf("without Try: %v", err)
			}
			wrong := generate("Try(failed);")
			if wrong != nil && !strings.Contains(wrong.Error(), c.refusal) {
				t.Fatal(wrong)
			}
			known.Issue(t, "try-refuses-a-macro-that-keeps-a-ghost", wrong)
		})
	}
}
