// Package tune fits a process with one busy thread and a mostly pointer-free
// heap to the kernel's scheduler and to Go's collector.
package tune

import (
	"os"
	"runtime"
	"time"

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
			n--
			if n < 0 {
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

// promptSlice is the shortest turn on a core that a thread can ask for.
const promptSlice = 100 * time.Microsecond

// Prompt ties the calling goroutine to its thread for good, and asks for short turns, which
// come sooner: from Linux 6.12 it then need not wait for a busy loop's turn to end. It is only advice.
func Prompt() {
	runtime.LockOSThread()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Runtime = uint64(promptSlice)
		_ = unix.SchedSetAttr(0, attr, 0)
	}
}
