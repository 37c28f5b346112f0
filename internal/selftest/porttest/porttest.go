// Package porttest gives tests runs of loopback ports that no other test takes, in this process or another.
//
// Finding a run free is not enough: a test that kills its cluster frees the run
// for a while. So the port before each run is a guard, which is held to the test's end.
// A test that listens on one of its ports, and needs that again, must use kernel.Listen.
package porttest

import (
	"math/rand/v2"
	"net"
	"strconv"
	"testing"

	"instep/internal/engine/process/kernel"
)

// Each is the number of ports in a run.
const Each = 49

// The runs lie below the ports that the kernel gives to outgoing connections.
const lowest, runs = 20000, 200

// Reserve gives the first port of a run, which is the test's until its cleanups have run.
func Reserve(t testing.TB) int {
	t.Helper()
	for _, run := range rand.Perm(runs) {
		port := lowest + (Each+1)*run
		guard, err := listen(port)
		if err != nil {
			continue
		}
		if free(port + 1) {
			t.Cleanup(func() { _ = guard.Close() })
			return port + 1
		}
		_ = guard.Close()
	}
	t.Fatal("no run of ports is free")
	return 0
}

func free(first int) bool {
	for port := first; port < first+Each; port++ {
		if l, err := listen(port); err != nil || l.Close() != nil {
			return false
		}
	}
	return true
}

func listen(port int) (net.Listener, error) {
	return kernel.Listen("127.0.0.1:" + strconv.Itoa(port))
}
