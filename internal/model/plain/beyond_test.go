package plain_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"instep/internal/compile/build"
)

func TestBuildNamesAConstraintBeyondWhichAStepFails(t *testing.T) {
	for key, fails := range map[string]bool{"n": true, "1 + (n % N)": false} {
		dir := algorithmIn(t, `variables asks = <<>>, n = 0, marks = [i \in 1..N + 1 |-> 0];
    define { Few == n <= N  Sane == n >= 0 }
    process (Client = 0) { ask: while (TRUE) { n := n + 1; marks[`+key+`] := 1; asks := Append(asks, n) } }
    process (Server = 1) { serve: while (TRUE) { await asks # <<>>; asks := Tail(asks) } }`, "CONSTRAINT Few\nINVARIANT Sane")
		var said strings.Builder
		var mu sync.Mutex
		for range 2 { // the second build remembers the check's pass
			said.Reset()
			_, err := build.Source(context.Background(), build.Options{Project: open(t, dir, asks), Progress: func(format string, args ...any) {
				mu.Lock()
				defer mu.Unlock()
				fmt.Fprintf(&said, format+"\n", args...)
			}})
			must(t, err)
			if strings.Contains(said.String(), "inside the constraint Few") != fails {
				t.Errorf("with the key %s, build said:\n%s", key, &said)
			}
		}
	}
}
