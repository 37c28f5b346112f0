package redis

import "instep/runtime/data"

// Slot is the hash slot of a key.
func Slot(key []byte) int { return int(data.ClusterSlot(view(key))) }
