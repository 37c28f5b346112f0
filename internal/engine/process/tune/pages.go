package tune

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/blocking"
)

const (
	// hugeFrom is the size of heap from which huge pages save more than they waste.
	hugeFrom = 32 << 20
	hugePage = 2 << 20
	// After making a huge page, the thread rests this many times as long as that took.
	collapseRest = 19
)

// HugePages asks the kernel to back the heap with huge pages, as it grows. Random
// reads of a large table otherwise miss the TLB as well as the cache.
func HugePages() { afterEachCollection(new(hugePages).advise) }

type hugePages struct {
	size uint64      // of the heap when it was last advised
	end  uintptr     // of what has been advised
	done atomic.Bool // the heap has grown too large for them

	collapsing sync.Mutex
}

// advise covers what the heap has grown by. It is only advice, so errors are ignored.
func (h *hugePages) advise() {
	var size uint64
	for _, class := range []string{"objects", "unused", "free", "released", "stacks"} {
		size += metric("/memory/classes/heap/" + class + ":bytes")
	}
	size &^= 1<<22 - 1
	if size < hugeFrom || size == h.size || h.done.Load() {
		return
	}
	h.size = size
	// A huge page brings back the parts of it that Go has released, so near the budget the heap gets no more.
	if ceiling.Load() > 0 && int64(size) > goShare()*3/4 {
		_ = unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0)
		h.done.Store(true)
		return
	}
	probe := make([]byte, 1<<17) // too large for a stack
	inHeap := uintptr(unsafe.Pointer(&probe[0]))
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range bytes.Lines(maps) {
		var from, to uintptr
		var access string
		// The heap grows upwards in adjoining mappings, with nothing else near it.
		if _, err := fmt.Sscanf(string(line), "%x-%x %s", &from, &to, &access); err == nil && access == "rw-p" &&
			from < inHeap+uintptr(size) && to+uintptr(size) > inHeap && to > h.end {
			from = max(from, h.end)
			h.end = to
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
			go h.collapse(from, to)
		}
	}
}

// collapse turns the small pages of a range into huge ones, one at a time. Each can take
// milliseconds in a virtual machine, and meanwhile holds up a core and every thread that uses the page.
func (h *hugePages) collapse(from, to uintptr) {
	h.collapsing.Lock()
	defer h.collapsing.Unlock()
	for page := from &^ (hugePage - 1); page+hugePage <= to && !h.done.Load(); page += hugePage {
		began := time.Now()
		_, _, _ = blocking.Syscall6(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE, 0, 0, 0)
		time.Sleep(collapseRest * time.Since(began))
	}
}
