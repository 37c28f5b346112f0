package main

import (
	"errors"
	"io"
	"testing"

	"instep/internal/ops/cluster"
)

func TestReplaceIsIncompleteJustIfTheNewMachineMustNotStart(t *testing.T) {
	for fenced, want := range map[bool]error{true: nil, false: Incomplete} {
		r := &cluster.Replacement{Fenced: fenced, Unheard: []string{"m5"}}
		if err := showReplacement(&Output{JSON: true, Stdout: io.Discard, Stderr: io.Discard}, r); !errors.Is(err, want) {
			t.Errorf("with fenced %t: %v", fenced, err)
		}
	}
}
