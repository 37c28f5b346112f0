package host_test

import (
	"testing"
	"time"

	"instep/internal/engine/host"
	"instep/runtime/node"
)

// A checker moves on only as the clocks of all hosts do, and a keeper hears of an idle host only then.
func TestIdleHostsKeepPaceWithTheFastestClock(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		r := newRig(t, 1, 1, 2, node.KindLink)
		r.adjust = func(cfg *host.Config) { cfg.Epoch = cfg.Epoch.Add(skew * time.Duration(cfg.Host)) }
		r.StartAll()
		r.Run(5 * time.Second)
		fast, slow := r.Machines[1], r.Machines[0]
		if skew < 0 {
			fast, slow = slow, fast
		}
		before := fast.Host.Clock()
		fast.Kill()
		r.Run(time.Minute)
		if gone := time.Duration(slow.Host.Clock()-before) * time.Microsecond; gone < 50*time.Second || gone > 61*time.Second {
			t.Errorf("with a skew of %v, the clock has gone %v in a minute", skew, gone)
		}
	}
}
