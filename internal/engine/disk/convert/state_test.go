package convert

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"instep/internal/selftest/known"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// The store takes writes until its data fills three quarters of its host's budget, so a third as much again is all the room there is.
func TestAConversionFitsInTheRoomThatTheStoreLeaves(t *testing.T) {
	design := &schema.Schema{
		Nodes: make([]schema.Node, 1),
		Roles: []schema.Role{{Vars: []schema.Var{{Name: "data", Durable: true, Type: &schema.Type{Kind: schema.Bytes}}}}},
	}
	state := string(wire.AppendString(nil, strings.Repeat("v", 16<<20)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	converted, err := transfer{from: design, to: design}.state(state, string(wire.AppendString(nil, "")))
	runtime.ReadMemStats(&after)
	if err != nil || converted != state {
		t.Fatal("the state has changed; error:", err)
	}
	var wrong error
	if taken := after.TotalAlloc - before.TotalAlloc; taken > uint64(len(state)/3) {
		wrong = fmt.Errorf("converting %d MiB took %d MiB more", len(state)>>20, taken>>20)
	}
	known.Issue(t, "a-conversion-passes-the-memory-budget", wrong)
}
