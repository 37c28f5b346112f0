package node

import (
	"unsafe"

	"instep/internal/engine/prefetch"
)

// Warm starts to load the node's state into the cache.
func (n *Node) Warm() {
	prefetch.Range(uintptr(unsafe.Pointer(n)), unsafe.Sizeof(*n))
}

// WarmMore loads what Warm's memory points to.
func (n *Node) WarmMore(res bool) {
	prefetch.Range(n.machineAt, n.machineSize)
	tx := &n.tx
	prefetch.Each([]uintptr{at(n.processes), at(tx.Rec), at(tx.outs), at(tx.bodies), at(tx.takes), at(tx.effects), at(tx.points)})
	if res {
		prefetch.Items(n.resources)
	}
}

func at[T any](items []T) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(items))) }
