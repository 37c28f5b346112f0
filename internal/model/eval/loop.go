package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Counter is the state of a For. Its body makes no choice, so no round is ever taken up again, and one counter is enough.
type Counter struct {
	loop     *ir.For
	from, to Code
	slot     *value.Value // of the loop's name
	next     int64
	last     int64
	ended    bool
}

// NewCounter makes the counter of s, given its compiled bounds and the slot of its name.
func NewCounter(s *ir.For, from, to Code, slot *value.Value) *Counter {
	return &Counter{loop: s, from: from, to: to, slot: slot}
}

// Begin evaluates the bounds.
func (k *Counter) Begin() {
	k.next = As(value.KindInt, k.loop.From, k.from.Get()).Int()
	k.last = As(value.KindInt, k.loop.To, k.to.Get()).Int()
	k.ended = k.next > k.last
}

// Advance binds the loop's name for the next round, and reports whether there is one.
func (k *Counter) Advance() bool {
	if k.ended {
		return false
	}
	*k.slot = value.Int(k.next)
	k.ended = k.next == k.last
	k.next++
	return true
}

// loop compiles a For for the model checker. Each round is the continuation of the one before.
func (c Compiler) loop(s *ir.For, x exits, after cont) cont {
	inside, slot := c.WithSlot(s.Name)
	k := NewCounter(s, c.Value(s.From), c.Value(s.To), slot)
	var body cont
	x.next = func() bool {
		if k.Advance() {
			return body()
		}
		return after()
	}
	body = inside.block(s.Body, x)
	return func() bool {
		k.Begin()
		return x.next()
	}
}
