package tune

import (
	"bytes"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugeFrom is the size of heap from which huge pages save more than they waste.
const hugeFrom = 32 << 20

// advised is the size of the heap when it was last given to the kernel's attention. Only Collector uses it.
var advised uint64

// hugePages asks the kernel to back the heap with huge pages. Random reads of a
// large table otherwise miss the TLB as well as the cache. It is only advice, so errors are ignored.
func hugePages(size uint64) {
	if size < hugeFrom || size == advised {
		return
	}
	advised = size
	probe := make([]byte, 1<<17) // too large for a stack
	inHeap := uintptr(unsafe.Pointer(&probe[0]))
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range bytes.Lines(maps) {
		var from, to uintptr
		var access string
		// The heap grows upwards in adjoining mappings, with nothing else near it.
		if _, err := fmt.Sscanf(string(line), "%x-%x %s", &from, &to, &access); err == nil && access == "rw-p" &&
			from < inHeap+uintptr(size) && to+uintptr(size) > inHeap {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
		}
	}
}
