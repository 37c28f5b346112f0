package node

import (
	"sync"

	"instep/internal/engine/clients/port"
)

// While the clients have a thread of their own, the node's thread is the busier one. So theirs also decodes, hashes and
// records each batch of requests, while the bytes are in its cache. A step that takes the batch finds that done.

// minPrepared is the fewest requests that are worth a batch, and so a step, of their own.
const minPrepared = 128

// Decoder decodes the count requests that Tx.Next gives. The result is valid until its next call.
type Decoder func(tx *Tx, count int) any

// Decoders has, by resource, a function that makes a Decoder.
type Decoders map[int]func() Decoder

// DecodersOf gives a maker of Decoders, each with a D for its memory.
func DecodersOf[D, C any](reset func(*D), decode func(*Tx, int, *D) []C) func() Decoder {
	return func() Decoder {
		memory := new(D)
		return func(tx *Tx, count int) any {
			reset(memory)
			return decode(tx, count, memory)
		}
	}
}

// Decoded gives the calls of the last Batch if they are decoded already. If it gives nil, the step must call Next for each.
func Decoded[C any](tx *Tx) []C {
	if tx.batch.prepared == nil {
		return nil
	}
	calls, _ := tx.batch.prepared.calls.([]C)
	return calls
}

// prepared is a batch that has been decoded and recorded before its step.
type prepared struct {
	before uint64 // the number of the port's requests that precede it
	count  int
	calls  any
	tx     Tx // has the recording
	decode Decoder
}

// preparations is a port's prepared batches, on their way from the clients' thread to the node's.
type preparations struct {
	mu    sync.Mutex
	ready []*prepared // oldest first
	spent sync.Pool
}

// Preparer gives what another thread may call with the requests of a port, before they are submitted. It gives nil if no step takes them in batches.
func (n *Node) Preparer(res int) port.Prepare {
	newDecoder := n.design.Decoders[res]
	if newDecoder == nil {
		return nil
	}
	r := &n.resources[res]
	all := new(preparations)
	all.spent.New = func() any { return &prepared{tx: Tx{node: n}, decode: newDecoder()} }
	r.prepared = all
	return func(before uint64, requests []port.Request) {
		for len(requests) >= minPrepared {
			p := all.spent.Get().(*prepared)
			p.before = before
			p.count = batchSize(requests)
			if !p.fill(r, requests[:p.count]) {
				return // the step will find the fault
			}
			before += uint64(p.count)
			requests = requests[p.count:]
			all.mu.Lock()
			all.ready = append(all.ready, p)
			all.mu.Unlock()
		}
	}
}

// HasPrepared reports whether a batch of a port has been prepared and not read. It is found by its place among the
// port's requests, so those must then be submitted in their order.
func (n *Node) HasPrepared(res int) bool {
	r := &n.resources[res]
	return r.prepared != nil && r.prepared.dropBefore(r.served) != nil
}

// fill records and decodes requests of the port r, and reports whether they are well formed.
func (p *prepared) fill(r *resource, requests []port.Request) bool {
	p.tx = Tx{node: p.tx.node, Rec: p.tx.Rec[:0], batch: batch{from: r, requests: requests}}
	p.tx.recordRequests(r, requests)
	p.calls = p.decode(&p.tx, len(requests))
	return !p.tx.in.Bad()
}

// dropBefore forgets the batches of which some request has been read by other means, and gives the oldest that is left, or nil.
func (all *preparations) dropBefore(read uint64) *prepared {
	all.mu.Lock()
	defer all.mu.Unlock()
	for len(all.ready) > 0 && all.ready[0].before < read {
		all.ready[0] = nil
		all.ready = all.ready[1:]
	}
	if len(all.ready) == 0 {
		return nil
	}
	return all.ready[0]
}

// Overtaken says that the last request submitted to a port has passed this many, which will follow it.
// A batch that was prepared with any of them has them in another order, and is forgotten.
func (n *Node) Overtaken(res, count int) {
	if r := &n.resources[res]; r.prepared != nil && count > 0 {
		r.prepared.dropBefore(r.served + uint64(r.requests.len()+count))
	}
}

// nextBatch says how many of the waiting requests of the port r a step takes, and gives their prepared batch if there is one.
func (r *resource) nextBatch(waiting []port.Request) (int, *prepared) {
	if r.prepared == nil || len(r.turns) > 0 {
		return batchSize(waiting), nil
	}
	read := r.served + uint64(r.requests.taken)
	switch p := r.prepared.dropBefore(read); {
	case p != nil && p.before > read:
		return batchSize(waiting[:min(uint64(len(waiting)), p.before-read)]), nil
	case p != nil && p.count <= len(waiting):
		r.prepared.dropBefore(read + 1)
		return p.count, p
	}
	return batchSize(waiting), nil
}

// recyclePrepared lets the memory of the last prepared batch be used again. Its step must have ended.
func (tx *Tx) recyclePrepared() {
	if p := tx.batch.prepared; p != nil {
		tx.batch.from.prepared.spent.Put(p)
		tx.batch.prepared = nil
	}
}
