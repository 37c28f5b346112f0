// Package blocking makes system calls that are expected to sleep.
//
// An ordinary call keeps its slot in Go's scheduler until the runtime's monitor
// thread takes it away, and the monitor then goes back to polling every 20 µs.
// These calls give the slot up first, which wakes no other thread.
package blocking

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// The runtime keeps both of these for outside use: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Syscall6 is like syscall.Syscall6. Memory that an argument points to must be on the heap, and be kept alive.
//
//go:nosplit
//go:norace
func Syscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, errno syscall.Errno) {
	entersyscallblock()
	r1, r2, errno = syscall.RawSyscall6(trap, a1, a2, a3, a4, a5, a6)
	exitsyscall()
	return r1, r2, errno
}
