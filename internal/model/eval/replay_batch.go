package eval

import "instep/internal/front/value"

// A put in a large table misses the cache twice. Puts of strings therefore wait in
// their variable's Slot until something reads it, and the misses of a batch overlap.

// maxBatch is about how many misses a core can have under way.
const maxBatch = 16

// postpone notes a put, and reports false if it has to be made now.
func (s *Slot) postpone(key, v value.Value, keyDigest, valDigest uint64) bool {
	if key.Kind() != value.KindString || v.Kind() != value.KindString || !key.Stable() || !v.Stable() {
		return false
	}
	// Whatever reads the variable makes those puts first, so a table that took one put is still fit for the next.
	if len(s.puts) == 0 {
		if t := asByteTable(s.Value); t == nil || t.shared || t.pages.isFull() || !s.Value.Temporary() {
			return false
		}
	}
	s.puts = append(s.puts, textPut{key.Text(), v.Text(), keyDigest, valDigest})
	if len(s.puts) == maxBatch {
		s.putAll()
	}
	return true
}

// putDeferred brings Value up to date.
func (s *Slot) putDeferred() {
	if len(s.puts) > 0 {
		s.putAll()
	}
}

func (s *Slot) putAll() {
	t := asByteTable(s.Value)
	t.warm(s.puts)
	for _, p := range s.puts {
		t.putString(p)
	}
	clear(s.puts)
	s.Value = value.Lend(s.Value.Lent())
	s.puts = s.puts[:0]
}

// PutDeferred brings the Values of Slots up to date. Only code inside Try needs it.
func (n *Node) PutDeferred() {
	for _, s := range n.Slots {
		s.putDeferred()
	}
}
