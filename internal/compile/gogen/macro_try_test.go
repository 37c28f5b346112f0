package gogen_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The last assertion is part of the design, so a node that contains too little or too much fails it.
func TestTryFollowsWhatAMacroAndItsAssignmentChange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ write, tried, holds string }{
		"an earlier part breaks it":     {`yield $value \div count`, "items := 0 || mean := 100", "failed /\\ items = 1"},
		"an earlier part mends it":      {`yield $value \div (count - 1)`, "items := 3 || mean := 100", "~failed /\\ mean = 50"},
		"an earlier macro breaks it":    {`count := count - 1; yield $value \div (count + 1)`, "mean := 1 || mean := 100", "failed /\\ items = 1"},
		"its own change breaks it":      {`count := count - 1; yield $value \div count`, "mean := 100", "failed /\\ items = 1"},
		"its own change mends it":       {`count := count + 1; yield $value \div (count - 1)`, "mean := 100", "~failed /\\ mean = 100"},
		"it breaks a plain part":        {`count := count - 1; yield $value`, `mean := 1 || n := 100 \div items`, "failed /\\ items = 1 /\\ mean = 0"},
		"it mends a plain part":         {`count := count + 1; yield $value`, `mean := 1 || n := 100 \div (items - 1)`, "~failed /\\ n = 100"},
		"it adds a plain part's place":  {`queue := Append(queue, 0); yield $value`, "mean := 1 || list[2] := 7", "~failed /\\ list = <<5, 7>>"},
		"it takes that place away":      {`queue := Tail(queue); yield $value`, "mean := 1 || list[1] := 7", "failed /\\ list = <<5>>"},
		"it breaks a written value":     {`count := count - 1; yield $value`, `mean := 1 || mean := 100 \div items`, "failed /\\ items = 1"},
		"it needs no value":             {`if (count > 1) { yield $value; }`, `mean := 100 \div (items - 1)`, "~failed"},
		"a ghost's macro breaks a part": {`count := count - 1; yield $value`, `note := 1 || n := 100 \div items`, "failed /\\ items = 1"},
		"a ghost in a condition":        {`if (seen < $value) { seen := $value; }; yield $value \div count`, "mean := 100", "~failed /\\ mean = 100"},
		"a ghost in an assertion":       {`seen := seen + $value; assert seen >= $variable; yield $value`, "mean := 100", "~failed /\\ mean = 100"},
		"a ghost under a name":          {`with (old = seen) { seen := old + $value; }; yield $value`, "mean := 100", "~failed /\\ mean = 100"},
		"an error behind a ghost's if":  {`if (seen < 5) { seen := 5; }; yield 1 \div $value`, "mean := 0", "failed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := compileAndRun(t, strings.NewReplacer("WRITE", c.write, "TRIED", c.tried, "HOLDS", c.holds).Replace(`---- MODULE T ----
EXTENDS Integers, Sequences, Instep
(* --mpcal T {
    mapping macro PerItem { read { yield $variable; } write { WRITE; } }
    archetype Meter(ref mean, ref items, ref list, ref note) variables n = 0, failed = FALSE; {
    run: if (n = 0) { Try(failed); TRIED; }; assert HOLDS;
    }
    variables total = 0, count = 1, queue = <<5>>,
        \* @ghost
        seen = 0,
        \* @ghost
        noted = 0;
    process (Server = 1) == instance Meter(ref total, ref count, ref queue, ref noted) mapping @1 via PerItem mapping @4 via PerItem;
} *)
====`))
			if fault := run.outcomes[0].Fault; fault != "" {
				t.Fatal(fault)
			}
			run.agree(t)
		})
	}
}

// Each of the macro's variables depends on its last value, and on a sum that may overflow.
func TestTheTestOfSeveralMacrosGrowsAsTheyDo(t *testing.T) {
	t.Parallel()
	design := func(gauges int) string {
		var parts []string
		for i := range gauges {
			parts = append(parts, fmt.Sprintf("gauges[%d] := n + %[1]d", i+1))
		}
		return strings.NewReplacer("PARTS", strings.Join(parts, " || "), "COUNT", fmt.Sprint(gauges)).Replace(`---- MODULE T ----
EXTENDS Integers, Instep
(* --mpcal T {
    mapping macro Gauge { read { yield $variable; } write {
        if ($value + low > high) { high := $value; };
        if ($value + high < low) { low := $value; };
        if ($value # $variable) { changes := changes + 1; };
        yield $value; } }
    archetype Meter(ref gauges[_], ref count) variables n = 0, failed = FALSE; {
    run: if (n = 0) { Try(failed); PARTS; }; assert ~failed /\ count = COUNT;
    }
    variables high = 0, low = 0, changes = 0, levels = [i \in 1..COUNT |-> 0];
    process (Server = 1) == instance Meter(ref levels[_], ref changes) mapping @1[_] via Gauge;
} *)
====`)
	}
	size := func(gauges int) (bytes int) {
		dir := t.TempDir()
		writeFile(t, filepath.Join(dir, "T.tla"), design(gauges))
		emit(t, dir, filepath.Join(dir, "go"))
		for _, name := range must(filepath.Glob(filepath.Join(dir, "go", "designs", "t", "*.go"))) {
			bytes += len(strings.ReplaceAll(string(must(os.ReadFile(name))), "\t", ""))
		}
		return bytes
	}
	if few, many := size(5), size(20); many <= few || many > 5*few {
		t.Errorf("5 parts take %d bytes, and 20 take %d", few, many)
	} else {
		t.Log(few, many)
	}
	compileAndRun(t, design(5)).agree(t)
}

// A node has only its own element of each of these variables, so the test must not use one as a whole.
func TestTryBehindAMacroKeepsToANodesOwnElements(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "T.tla"), `---- MODULE T ----
EXTENDS Integers, Instep
(* --mpcal T {
    mapping macro Selling { read { yield $variable; } write {
        if ($value > 0) { count[$index] := count[$index] - $value; }; yield $value; assert $variable < 9; } }
    archetype Meter(ref sold[_], ref items[_]) variables n = 0, failed = FALSE; {
    run: if (n = 0) { Try(failed); sold[self] := self || n := 100 \div items[self]; };
    }
    variables total = [i \in 1..2 |-> 0], count = [i \in 1..2 |-> 1];
    process (Server \in 1..2) == instance Meter(ref total[_], ref count[_]) mapping @1[_] via Selling;
} *)
====`)
	goTool(t, filepath.Join(dir, "go"), "vet", emit(t, dir, filepath.Join(dir, "go")).Package)
}
