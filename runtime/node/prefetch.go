package node

import (
	"reflect"

	"instep/internal/engine/prefetch"
)

// extent is where a value lies in memory. It is only for prefetching.
type extent struct{ address, size uintptr }

func extentOf(m Machine) extent {
	v := reflect.ValueOf(m)
	if v.Kind() != reflect.Pointer {
		return extent{}
	}
	return extent{v.Pointer(), v.Type().Elem().Size()}
}

// Prefetch starts to load the node's variables. A host's nodes take turns, so each finds
// few of them in the cache. If this is called one node ahead, the misses overlap with that node's steps.
func (n *Node) Prefetch() { prefetch.Range(n.variables.address, n.variables.size) }
