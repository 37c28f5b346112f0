// Package quota shares out what the kernel lets a process have of cores and descriptors,
// and what a host lets its clients have of connections and buffers.
package quota

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// Cores is how many cores the process can keep busy: those that it may run on, or
// its cgroup's CPU quota if that is less. Go rounds a quota up, and to at least two.
var Cores = sync.OnceValue(func() int {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	return runtime.GOMAXPROCS(0)
})

// Descriptors is the process's limit on open files as it is now, since an operator can change it.
// Go has raised the soft limit to the hard one at the start.
func Descriptors() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // its arguments are good
	return int(min(limit.Cur, 1<<30))
}

// GrowDescriptors has the kernel make room for all that the process may come to have, which takes 256 KiB.
// It would otherwise double its table as clients arrive, and each doubling stops the caller for 20 to 130 ms.
func GrowDescriptors() {
	last := min(Descriptors(), MaxClients) - 1
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, last); err == nil {
		_ = unix.Close(fd) // the table stays
	}
}

// Handshakes is how many connections to a host's peer address may be unproven, beyond one for each peer.
func Handshakes() int { return min(max(Descriptors()/16, 4), 1024) }

// Admin is how many connections the admin endpoint may have.
func Admin() int { return min(max(Descriptors()/32, 4), 256) }

// files is the descriptors that are kept for the log, the checkpoints, Go's
// runtime and the pollers, and for connections that are in the act of closing.
func files() int { return 44 + min(Descriptors()/32, 256) }

// forClients is what is left of the limit for clients, in a host with this many peers and listening sockets.
func forClients(peers, listeners int) int {
	// A peer that connects again has two connections for a moment.
	return Descriptors() - files() - Admin() - Handshakes() - 2*peers - listeners
}
