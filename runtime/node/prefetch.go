package node

import (
	"reflect"
	"unsafe"

	"instep/internal/engine/prefetch"
)

// A host's nodes take turns, so each finds little of its state in the cache.
// The misses overlap with other nodes' steps if they are started in time, one level of pointers after the other.

// busyResources is how many of a node's resources are prefetched. Designs tend to list their links and ports first.
const busyResources = 3

// Prefetch starts to load n itself.
func (n *Node) Prefetch() { prefetch.Range(uintptr(unsafe.Pointer(n)), unsafe.Sizeof(*n)) }

// PrefetchParts follows Prefetch, and starts to load the node's variables and what its scheduler reads.
func (n *Node) PrefetchParts() {
	if machine := reflect.ValueOf(n.machine); machine.Kind() == reflect.Pointer {
		prefetch.Range(machine.Pointer(), machine.Type().Elem().Size())
	}
	prefetch.Items(n.processes)
	prefetch.Items(n.resources[:min(busyResources, len(n.resources))])
}
