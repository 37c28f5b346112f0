// Package lowpriority makes a test binary, and the programs that it starts, yield the processor to all others.
//
// The tests of all packages run at once. Those that only compute import this package for its effect,
// so that they do not starve the clients of tests that run real clusters in real time.
package lowpriority

import (
	"os"
	"strconv"
	"syscall"
)

const lowest = 19

// On Linux each thread has its own priority, which the threads that it starts inherit.
func init() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowest) // the tests are right at any priority
	}
}
