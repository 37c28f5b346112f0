package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// counter is the state of a For. Its body makes no choice, so no round is ever taken up again, and one counter is enough.
type counter struct {
	loop     *ir.For
	from, to code
	slot     *value.Value // of the loop's name
	next     int64
	last     int64
	ended    bool
}

// counter compiles the bounds of s, and gives the scope of its body.
func (c scope) counter(s *ir.For) (*counter, scope) {
	body, slot := c.withSlot(s.Name)
	return &counter{loop: s, from: c.value(s.From), to: c.value(s.To), slot: slot}, body
}

func (k *counter) begin() {
	k.next = as(value.KindInt, k.loop.From, k.from.get()).Int()
	k.last = as(value.KindInt, k.loop.To, k.to.get()).Int()
	k.ended = k.next > k.last
}

// advance binds the loop's name for the next round, and reports whether there is one.
func (k *counter) advance() bool {
	if k.ended {
		return false
	}
	*k.slot = value.Int(k.next)
	k.ended = k.next == k.last
	k.next++
	return true
}

// loop compiles a For for the model checker. Each round is the continuation of the one before.
func (c scope) loop(s *ir.For, x exits, after cont) cont {
	k, inside := c.counter(s)
	var body cont
	x.next = func() bool {
		if k.advance() {
			return body()
		}
		return after()
	}
	body = inside.block(s.Body, x)
	return func() bool {
		k.begin()
		return x.next()
	}
}
