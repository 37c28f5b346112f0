package audit

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// taken marks the ports of clusters that exist. Their hosts may be down, so a port that is free need not be spare.
var taken struct {
	sync.Mutex
	ports [1000]bool
}

// freePorts returns the first of n ports, which are the test's until it ends. It waits for other tests to give some back.
func freePorts(t *testing.T, n int) int {
	for deadline := now() + 5*time.Minute; now() < deadline; time.Sleep(100 * time.Millisecond) {
		if first, ok := takePorts(n); ok {
			t.Cleanup(func() {
				taken.Lock()
				defer taken.Unlock()
				clear(taken.ports[first : first+n])
			})
			return *firstPort + first
		}
	}
	t.Fatal("no free ports; try another -port")
	return 0
}

func takePorts(n int) (first int, ok bool) {
	taken.Lock()
	defer taken.Unlock()
	for i, isTaken := range taken.ports {
		if isTaken || !canListen(*firstPort+i) {
			first = i + 1
		} else if i+1-first == n {
			copy(taken.ports[first:], slices.Repeat([]bool{true}, n))
			return first, true
		}
	}
	return 0, false
}

// canListen only binds. A socket that listened would keep the port for as long as a child that is being started shared it.
func canListen(port int) bool {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = syscall.Close(fd) }()
	return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil &&
		syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}) == nil
}
