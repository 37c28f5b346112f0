package porttest

import (
	"os/exec"
	"sync"
	"testing"
)

// Parallel tests start children all the time, and each child shares the process's sockets for a moment.
func TestAPortIsFreeOnceItsListenerIsClosed(t *testing.T) {
	port := Reserve(t)
	var parents sync.WaitGroup
	t.Cleanup(parents.Wait)
	for range 4 {
		parents.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for round := range 500 {
		if !free(port) {
			t.Fatalf("the ports are still taken after %d rounds", round)
		}
	}
}
