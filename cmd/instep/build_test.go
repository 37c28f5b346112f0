package main

import (
	"errors"
	"io"
	"testing"

	"instep/internal/checker/split"
	"instep/internal/compile/build"
)

func TestASplitThatWasNotJudgedIsNoViolation(t *testing.T) {
	for verdict, want := range map[split.Verdict]error{split.Refuse: Violation, split.Incomplete: Incomplete} {
		result := &split.Result{Verdict: verdict, Reason: "a reason"}
		if err := refuseBuild(&Output{Stdout: io.Discard, Stderr: io.Discard}, &build.Refusal{Split: result.Err()}); !errors.Is(err, want) {
			t.Errorf("splits that are %s gave %v", verdict, err)
		}
	}
}
