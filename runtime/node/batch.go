package node

import (
	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/runtime/wire"
)

// A batch ends with the request that brings it to either limit. They bound the time for which one step keeps its host.
const (
	maxBatchRequests = 2048
	maxBatchBytes    = 256 << 10
)

// batch is the requests that the running step has taken from a port, and has yet to decode.
type batch struct {
	from     *resource
	requests []port.Request
	next     int
	sighting record.Sighting
	prepared *prepared // nil unless another thread has decoded them
}

// Batch takes the requests that wait at a port, up to the limits, and gives their number. The step must then
// get them from Decoded or Next, and may no longer block. If the number is 0, it cannot go on.
func (tx *Tx) Batch(res int) int {
	if tx.replay != nil {
		return tx.replay.Count()
	}
	if len(tx.takes) == 0 { // or the same step may have taken the last batch
		tx.recyclePrepared()
	}
	tx.batch.prepared = nil
	r := tx.touch(res)
	from := tx.nextQueue(r)
	if from == nil {
		return 0
	}
	waiting, sighting := r.alike(from.items[from.head+from.taken:])
	count, prepared := r.nextBatch(waiting)
	if count == 0 {
		return 0
	}
	from.taken += count
	tx.takes = append(tx.takes, take{from: r, taken: &from.taken, more: count - 1})
	tx.batch = batch{from: r, requests: waiting[:count], prepared: prepared, sighting: sighting}
	tx.Rec = wire.AppendUint(tx.Rec, uint64(count))
	if prepared == nil {
		tx.recordRequests(r, waiting[:count])
	} else {
		tx.Rec = append(tx.Rec, prepared.tx.Rec...)
		tx.call = prepared.tx.call
	}
	tx.checkInput()
	return count
}

// batchSize is how many of the first requests make a batch.
func batchSize(requests []port.Request) (count int) {
	for bytes := 0; count < min(len(requests), maxBatchRequests) && bytes < maxBatchBytes; count++ {
		bytes += len(requests[count].Body)
	}
	return count
}

// Next reads the next request of a Batch.
func (tx *Tx) Next() (conn, seq int64, body *wire.Reader) {
	if tx.replay != nil {
		return tx.replayRequest()
	}
	q := &tx.batch.requests[tx.batch.next]
	tx.batch.next++
	return tx.openRequest(tx.batch.from, q)
}

// recordRequests records requests of the port r. The loop is short, so that its cache misses overlap.
func (tx *Tx) recordRequests(r *resource, requests []port.Request) {
	rec := tx.Rec
	last := tx.call
	for i := range requests {
		q := &requests[i]
		call := record.Call{Conn: uint64(tx.node.connOffset(r, q.Conn)), Seq: uint64(q.Seq)}
		rec = append(call.Append(rec, last), q.Body...)
		last = call
	}
	tx.Rec = rec
	tx.call = last
}

// openRequest starts to read q, a request of the port r.
func (tx *Tx) openRequest(r *resource, q *port.Request) (conn, seq int64, body *wire.Reader) {
	tx.in.Continue(q.Body)
	return int64(tx.node.nonce) + tx.node.connOffset(r, q.Conn), q.Seq, &tx.in
}

func (tx *Tx) replayRequest() (conn, seq int64, body *wire.Reader) {
	tx.call.Read(tx.replay)
	return int64(tx.node.nonce) + int64(tx.call.Conn), int64(tx.call.Seq), tx.replay
}
