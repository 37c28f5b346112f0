package eval_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/model/eval"
)

// The accumulator is computed only after the last call has begun, and all its versions are then held at once.
func TestAnAccumulatorCountsTowardsTheLimitOfARecursion(t *testing.T) {
	module := filepath.Join(t.TempDir(), "M.tla")
	const text = `---- MODULE M ----
EXTENDS Integers, Sequences
RECURSIVE Fill(_, _)
Fill(s, n) == IF n = 0 THEN s ELSE Fill(Append(s, n), n - 1)
ASSUME Len(Fill(<<>>, 100)) = 100
ASSUME Len(Fill(<<>>, 7000)) = 7000
====`
	if err := os.WriteFile(module, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	design, err := lower.Load(lower.Options{Module: module})
	if err != nil {
		t.Fatal(err)
	}
	if err := eval.New(design).Machine().Assumes(); !strings.Contains(fmt.Sprint(err), "recursion has built more than") {
		t.Errorf("the error is %v", err)
	}
}
