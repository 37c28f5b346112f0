package gogen_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

func TestTryContainsAPlainPartBehindAMacro(t *testing.T) {
	t.Parallel()
	run := compileAndRun(t, `---- MODULE T ----
EXTENDS Integers, Instep
(* --mpcal T {
    mapping macro Selling { read { yield $variable; } write { count := count - 1; yield $value; } }
    archetype Meter(ref sold, ref items) variables n = 0, failed = FALSE; {
    run: if (n = 0) { Try(failed); sold := 1 || n := 100 \div items; }; assert failed;
    }
    variables total = 0, count = 1;
    process (Server = 1) == instance Meter(ref total, ref count) mapping @1 via Selling;
} *)
====`)
	var wrong error
	if fault := run.outcomes[0].Fault; strings.Contains(fault, "division by zero") {
		wrong = errors.New(fault)
	} else if fault != "" {
		t.Fatal(fault)
	}
	known.Issue(t, "try-misses-a-plain-part-behind-a-macro", wrong)
}

func TestTryOverSeveralMacrosIsBuilt(t *testing.T) {
	t.Parallel()
	generate := func(joint string) error {
		dir := t.TempDir()
		var parts []string
		for i := range 5 {
			parts = append(parts, fmt.Sprintf("gauges[%d] := n + %[1]d", i+1))
		}
		writeFile(t, filepath.Join(dir, "T.tla"), `---- MODULE T ----
EXTENDS Integers, Instep
(* --mpcal T {
    mapping macro Gauge { read { yield $variable; } write {
        if ($value > high) { high := $value; };
        if ($value < low) { low := $value; };
        if ($value # $variable) { changes := changes + 1; };
        yield $value; } }
    archetype Meter(ref gauges[_]) variables n = 0, failed = FALSE; {
    run: if (n = 0) { Try(failed); `+strings.Join(parts, joint)+`; };
    }
    variables high = 0, low = 0, changes = 0, levels = [i \in 1..5 |-> 0];
    process (Server = 1) == instance Meter(ref levels[_]) mapping @1[_] via Gauge;
} *)
====`)
		_, err := build.Source(t.Context(), build.Options{Project: must(project.Open(dir)), Emit: filepath.Join(dir, "go"), Unchecked: true})
		return err
	}
	if err := generate("; "); err != nil {
		t.Fatalf("one after the other: %v", err)
	}
	wrong := generate(" || ")
	if wrong != nil && !strings.Contains(wrong.Error(), "too large or too deeply nested") {
		t.Fatal(wrong)
	}
	known.Issue(t, "try-over-several-macros-explodes-the-build", wrong)
}
