// Package tune fits a process with one busy thread and a mostly pointer-free
// heap to the kernel's scheduler and to Go's collector.
package tune

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Pin keeps the calling goroutine on the n-th of the cores that the process may
// use, until undo is called. Loops that wake each other are otherwise drawn onto
// the same cores, and leave others idle.
func Pin(n int) (undo func(), err error) {
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	n %= allowed.Count()
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if n--; n < 0 {
				one.Set(core)
			}
		}
	}
	runtime.LockOSThread()
	undo = func() {
		_ = unix.SchedSetaffinity(0, &allowed)
		runtime.UnlockOSThread()
	}
	return undo, os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(0, &one))
}
