package node

import (
	"instep/runtime/port"
	"instep/runtime/record"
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
}

// Batch takes the requests that wait at a port, up to the limits, and gives their number. The step must then
// call Next for each, and may no longer block. If the number is 0, it cannot go on.
func (tx *Tx) Batch(res int) int {
	if tx.replay != nil {
		return tx.replay.Count()
	}
	r := tx.touch(res)
	from := tx.nextQueue(r)
	if from == nil {
		return 0
	}
	waiting := from.items[from.head+from.taken:]
	count := 0
	for bytes := 0; count < min(len(waiting), maxBatchRequests) && bytes < maxBatchBytes; count++ {
		bytes += len(waiting[count].Body)
	}
	if count == 0 {
		return 0
	}
	from.taken += count
	tx.takes = append(tx.takes, take{from: r, taken: &from.taken, more: count - 1})
	tx.batch = batch{r, waiting[:count]}
	tx.Rec = wire.AppendUint(tx.Rec, uint64(count))
	return count
}

// Next reads the next request of a Batch.
func (tx *Tx) Next() (conn, seq int64, body *wire.Reader) {
	if tx.replay != nil {
		return tx.replayRequest()
	}
	q := &tx.batch.requests[0]
	tx.batch.requests = tx.batch.requests[1:]
	return tx.recordRequest(tx.batch.from, q)
}

// recordRequest records q, a request of the port r, and starts to read its body.
func (tx *Tx) recordRequest(r *resource, q *port.Request) (conn, seq int64, body *wire.Reader) {
	offset := tx.node.connOffset(r, q.Conn)
	call := record.Call{Conn: uint64(offset), Seq: uint64(q.Seq)}
	tx.Rec = call.Append(tx.Rec, tx.call)
	tx.call = call
	return int64(tx.node.nonce) + offset, q.Seq, tx.open(q.Body)
}

func (tx *Tx) replayRequest() (conn, seq int64, body *wire.Reader) {
	tx.call.Read(tx.replay)
	return int64(tx.node.nonce) + int64(tx.call.Conn), int64(tx.call.Seq), tx.replay
}
