package load

import (
	"math/rand/v2"
	"time"
)

type opKind uint8

const (
	opRead opKind = iota
	opWrite
)

var kindNames = [...]string{opRead: "reads", opWrite: "writes"}

// op is one request, through all its attempts.
type op struct {
	kind opKind
	adds bool // it is a write that increments the key's counter
	key  uint32
	due  time.Duration
	sent time.Duration // the last attempt, and so a write's stamp
	// floor is, for a read, its key's floor when it was sent; for a write, what that floor becomes.
	floor time.Duration
	// count is, for an increment, the highest value that its counter was known to have when it was sent.
	count int64
}

// source yields a lane's requests, until it has no more.
type source interface {
	next(r *rand.Rand) (o op, ok bool)
}

// mix is an endless random mix of reads and writes.
type mix struct {
	sampler sampler
	hot     float64 // the share that are writes to key 0
	writes  float64 // the share of the others that are writes
	adds    float64 // the share of writes that are increments
}

func (m *mix) next(r *rand.Rand) (op, bool) {
	u := r.Float64()
	var o op
	if u >= m.hot {
		o.key = m.sampler.draw(r)
	}
	if u < m.hot+(1-m.hot)*m.writes {
		o.kind = opWrite
		o.adds = m.adds > 0 && r.Float64() < m.adds
	}
	return o, true
}

// sweep visits some keys in order.
type sweep struct {
	kind   opKind
	keys   []uint32
	chosen func(uint32) bool
}

func (s *sweep) next(*rand.Rand) (op, bool) {
	for len(s.keys) > 0 {
		k := s.keys[0]
		s.keys = s.keys[1:]
		if s.chosen(k) {
			return op{kind: s.kind, key: k}, true
		}
	}
	return op{}, false
}

// queue is first in, first out.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) len() int { return len(q.items) - q.head }
func (q *queue[T]) all() []T { return q.items[q.head:] }

func (q *queue[T]) push(x T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		q.items = q.items[:copy(q.items, q.all())]
		q.head = 0
	}
	q.items = append(q.items, x)
}

func (q *queue[T]) pop() T {
	x := q.items[q.head]
	q.head++
	if q.head == len(q.items) {
		q.items = q.items[:0]
		q.head = 0
	}
	return x
}
