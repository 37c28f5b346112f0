package gogen_test

import (
	"strings"
	"testing"
)

// The last assertion is part of the design, so a node that contains too little or too much fails it.
func TestTryFollowsWhatAMacroAndItsAssignmentChange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ write, tried, holds string }{
		"an earlier part breaks it":    {`yield $value \div count`, "items := 0 || mean := 100", "failed /\\ items = 1"},
		"an earlier part mends it":     {`yield $value \div (count - 1)`, "items := 3 || mean := 100", "~failed /\\ mean = 50"},
		"an earlier macro breaks it":   {`count := count - 1; yield $value \div (count + 1)`, "mean := 1 || mean := 100", "failed /\\ items = 1"},
		"its own change breaks it":     {`count := count - 1; yield $value \div count`, "mean := 100", "failed /\\ items = 1"},
		"its own change mends it":      {`count := count + 1; yield $value \div (count - 1)`, "mean := 100", "~failed /\\ mean = 100"},
		"a ghost in a condition":       {`if (seen < $value) { seen := $value; }; yield $value \div count`, "mean := 100", "~failed /\\ mean = 100"},
		"a ghost in an assertion":      {`seen := seen + $value; assert seen >= $variable; yield $value`, "mean := 100", "~failed /\\ mean = 100"},
		"a ghost under a name":         {`with (old = seen) { seen := old + $value; }; yield $value`, "mean := 100", "~failed /\\ mean = 100"},
		"an error behind a ghost's if": {`if (seen < 5) { seen := 5; }; yield 1 \div $value`, "mean := 0", "failed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := compileAndRun(t, strings.NewReplacer("WRITE", c.write, "TRIED", c.tried, "HOLDS", c.holds).Replace(`---- MODULE T ----
EXTENDS Integers, Instep
(* --mpcal T {
    mapping macro PerItem { read { yield $variable; } write { WRITE; } }
    archetype Meter(ref mean, ref items) variables n = 0, failed = FALSE; {
    run: if (n = 0) { Try(failed); TRIED; }; assert HOLDS;
    }
    variables total = 0, count = 1,
        \* @ghost
        seen = 0;
    process (Server = 1) == instance Meter(ref total, ref count) mapping @1 via PerItem;
} *)
====`))
			if fault := run.outcomes[0].Fault; fault != "" {
				t.Fatal(fault)
			}
			run.agree(t)
		})
	}
}
