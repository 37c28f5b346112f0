package node

import (
	"reflect"

	"instep/internal/engine/prefetch"
)

// Prefetch starts to load the node's variables. A host's nodes take turns, so each finds
// few of them in the cache. If this is called one node ahead, the misses overlap with that node's steps.
func (n *Node) Prefetch() {
	if machine := reflect.ValueOf(n.machine); machine.Kind() == reflect.Pointer {
		prefetch.Range(machine.Pointer(), machine.Type().Elem().Size())
	}
}
