package host_test

import (
	"testing"
	"time"

	"instep/internal/engine/host"
)

// Any step could answer from a flush that no referee heard of before the kill, as a read or a repeated request does.
func TestAHostTakesNoStepUntilItsBootHasBeenHeard(t *testing.T) {
	r, m := single(t)
	isHeard := false
	r.adjust = func(cfg *host.Config) { cfg.IsHeard = func(int64) bool { return isHeard } }
	m.Kill()
	m.Start()
	r.clients[0].add(1)
	r.Run(3 * time.Second)
	if total := m.Host.Nodes()[0].Vars["total"]; total != int64(5) || m.Host.UnheardFor() < 2*time.Second {
		t.Fatalf("the total is %v, and the host has waited for %v", total, m.Host.UnheardFor())
	}
	isHeard = true
	if !r.Until(time.Second, func() bool { return len(r.clients[0].answers) == 1 }) || m.Host.UnheardFor() != 0 {
		t.Fatal("it does not go on", r.Err)
	}
}
