package cluster

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/known"
)

func TestThreeOfFiveServeAfterCleanStops(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 5})
	expect(t, connect(t, f), "set k acknowledged", "OK")
	awaitLevel(t, f)
	must(f.Down(t.Context()))
	succeed(t, f.Start(0), f.Start(1), f.Start(2))
	var wrong error
	eventually(t, "three served, or waited for a fourth", func() bool {
		s := f.Status(t.Context())
		if !slices.ContainsFunc(s.Nodes[:3], func(n Node) bool { return !strings.Contains(n.Problem, "once it reaches more of") }) {
			wrong = errors.New(s.Nodes[0].Problem)
		}
		return s.Serving == 1 || wrong != nil
	})
	if time.Sleep(2 * time.Second); f.Status(t.Context()).Serving == 1 {
		wrong = nil
	}
	noError(t, f.Start(3))
	eventually(t, "four served", func() bool { return f.Status(t.Context()).Serving == 1 })
	expect(t, connect(t, f), "get k", "acknowledged")
	known.Issue(t, "three-of-five-do-not-serve-after-clean-stops", wrong)
}
