package peer

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"time"
	"unsafe"

	"instep/gateway/redis"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/table"
	"instep/runtime/digest"
	"instep/runtime/wire"
)

const (
	maxBatch = 256 << 10 // bytes of writes, past which a batch is proposed without waiting for room
	patience = time.Second
	barred   = math.MaxUint64
)

// Replica is one node. All the writes that arrive while the group has no room
// for another proposal become one log entry: the proposer's index, the batch's
// number, then keys and values.
//
// A read on a connection that is owed no write waits for a ReadIndex round that
// began after it came, or for a later batch to commit, which proves as much. Any
// other read takes its place among the writes, and is answered as they are applied.
type Replica struct {
	deploy.Node
	Place int // in Host.Replicas
	Table table.Table

	host    *Host
	gateway port.Frontend
	ready   bool // the gateway may have requests
	status  port.Status

	reads, ordered []request
	conns          []uint64 // by connection: the last batch that it has a request in, or barred
	size           int      // of the open batch's writes
	open           bool
	batch, applied uint64 // the number of the open batch, and of the last one that is done with
	round, proven  uint64 // the last ReadIndex round begun, and the last one ended
	progress       time.Duration
	requests       int64
	heir           int           // the index of the replica that is to lead once this one owes nothing, or -1
	quietUntil     time.Duration // requests wait for a handover until then
}

type request struct {
	conn, seq    int64
	key, value   string
	memo         digest.Memo // of the key
	write        bool
	overwritten  bool
	batch, round uint64
}

// Lead reports the group's leader, by index or -1, and whether it is this replica and ready to serve.
func (r *Replica) Lead(index int, term uint64, serving bool) {
	if r.status.Serving && (!serving || int64(term) != r.status.Term) {
		r.abandon()
	}
	r.status = (port.Status{Role: "follower", Leader: int64(index + 1), Term: int64(term), Serving: serving})
	if index == r.Index {
		r.status.Role = "leader"
	}
}

// Leader is the index of the leader, or -1.
func (r *Replica) Leader() int { return int(r.status.Leader) - 1 }

func (r *Replica) tick(now time.Duration) {
	if len(r.reads)+len(r.ordered) == 0 {
		r.progress = now
	} else if now-r.progress > 3*patience {
		r.abandon()
	}
	r.gateway.Tick(now, r.status)
}

func (r *Replica) abandon() {
	for _, q := range slices.Concat(r.reads, r.ordered) {
		r.lose(&q)
	}
	r.reads = nil
	r.ordered = nil
	r.open = false
	r.size = 0
	r.applied = r.batch - 1
	r.proven = r.round
}

func (r *Replica) lose(q *request) {
	r.answer(q, redis.Reply{Kind: redis.KindError, Text: "ERR outcome unknown: the leader changed"})
}

func (r *Replica) answer(q *request, reply redis.Reply) {
	r.host.reply = redis.AppendReply(r.host.reply[:0], reply)
	r.gateway.Reply(q.conn, q.seq, r.host.reply)
}

// maxRun is the size of the replies at which they are passed on, although the next may continue them.
const maxRun = 32 << 10

// answerInRun is answer for a caller that ends with passRun. The gateway takes consecutive replies at less cost.
func (r *Replica) answerInRun(q *request, reply redis.Reply) {
	run := &r.host.run
	if q.conn != run.Conn || q.seq != run.Seq+int64(len(run.Sizes)) || len(run.Bodies) >= maxRun {
		r.passRun()
		run.Conn = q.conn
		run.Seq = q.seq
	}
	start := len(run.Bodies)
	run.Bodies = redis.AppendReply(run.Bodies, reply)
	run.Sizes = append(run.Sizes, int32(len(run.Bodies)-start))
}

func (r *Replica) passRun() {
	run := &r.host.run
	if len(run.Sizes) == 1 {
		r.gateway.Reply(run.Conn, run.Seq, run.Bodies)
	} else if len(run.Sizes) > 1 {
		port.ReplyRun(r.gateway, run)
	}
	*run = port.Run{Bodies: run.Bodies[:0], Sizes: run.Sizes[:0]}
}

// take queues the new requests, and starts a proposal and a round if they are needed and there is room.
func (r *Replica) take() {
	h := r.host
	var requests []port.Request
	if !r.handsOver() && r.ready {
		requests, _ = r.gateway.Requests()
	}
	r.requests += int64(len(requests))
	for _, in := range requests {
		for int(in.Conn) >= len(r.conns) {
			r.conns = append(r.conns, 0)
		}
		redis.DecodeRequest(in.Body, &h.args)
		q := request{conn: in.Conn, seq: in.Seq, key: h.args.Key, batch: r.batch, round: r.round + 1}
		q.memo = digest.MemoOf(q.key)
		last := &r.conns[in.Conn]
		q.write = h.args.Op == redis.OpSet
		switch {
		case !r.status.Serving || *last == barred:
			*last = barred
			r.answer(&q, redis.Reply{Kind: redis.KindMoved, N: r.status.Leader})
		case !q.write && h.args.Op != redis.OpGet:
			r.answer(&q, redis.Reply{Kind: redis.KindError, Text: "ERR this store has only GET and SET"})
		case !q.write && *last <= r.applied:
			r.reads = append(r.reads, q)
		default:
			r.open = true
			if q.write {
				q.value = h.args.Args[0]
				r.size += len(q.key) + len(q.value)
			}
			r.ordered, *last = append(r.ordered, q), r.batch
			if r.size >= maxBatch {
				r.propose()
			}
		}
	}
	if r.open && r.batch-r.applied <= uint64(h.Proposals) {
		r.propose()
	}
	if n := len(r.reads); n > 0 && r.proven == r.round && r.reads[n-1].round > r.round && (!h.Ride || r.reads[n-1].batch == r.batch && !r.open) {
		r.round++
		h.engine.Confirm(r, r.round)
	}
}

// handsOver goes on with a handover, and reports whether new requests must wait for it.
func (r *Replica) handsOver() bool {
	now := r.host.Net.Now()
	if r.heir >= 0 && len(r.reads)+len(r.ordered) == 0 {
		r.host.engine.Move(r, r.heir)
		r.heir = -1
		r.quietUntil = now + patience
	}
	return r.heir >= 0 || now < r.quietUntil && (r.Leader() < 0 || r.Leader() == r.Index)
}

func (r *Replica) propose() {
	first := len(r.ordered)
	for first > 0 && r.ordered[first-1].batch == r.batch {
		first--
	}
	batch := r.ordered[first:]
	if r.host.Coalesce && len(batch) > 1 {
		r.size -= r.host.markOverwritten(batch)
	}
	entry := make([]byte, 0, r.size+4*len(batch)+2*binary.MaxVarintLen64)
	entry = wire.AppendUint(wire.AppendUint(entry, uint64(r.Index)), r.batch)
	for i := range batch {
		if q := &batch[i]; q.write && !q.overwritten {
			entry = wire.AppendString(wire.AppendString(entry, q.key), q.value)
		}
	}
	r.open = false
	r.size = 0
	r.batch++
	r.host.engine.Propose(r, entry)
}

// markOverwritten marks writes that a later one of the batch overwrites, and returns their size. Only followers
// skip them. It misses one whose key shares its place in h.latest with another, which does no harm.
func (h *Host) markOverwritten(batch []request) (size int) {
	latest := h.latest[:min(len(h.latest), 4*len(batch))]
	clear(latest)
	for i := len(batch) - 1; i >= 0; i-- {
		q := &batch[i]
		if !q.write {
			continue
		}
		later := &latest[uint64(q.memo)%uint64(len(latest))]
		q.overwritten = *later != nil && (*later).key == q.key
		if q.overwritten {
			size += len(q.key) + len(q.value)
		} else {
			*later = q
		}
	}
	return size
}

// Confirmed ends a round. One that failed is made again.
func (r *Replica) Confirmed(round uint64, ok bool) {
	if round <= r.proven {
		return
	} else if !ok {
		r.host.engine.Confirm(r, round)
		return
	}
	r.proven = round
	r.serve(&r.reads, func(q *request) bool { return q.round <= round })
}

// serve runs the requests at the front of a queue for as long as they are due.
func (r *Replica) serve(queue *[]request, due func(*request) bool) {
	n := 0
	r.Table.ExpectAnew()
	for ; n < len(*queue) && due(&(*queue)[n]); n++ {
		if q := &(*queue)[n]; !q.write {
			r.Table.Expect(q.key, q.memo)
		}
	}
	r.Table.Lend(true)
	for i := range n {
		if q := &(*queue)[i]; q.write {
			r.Table.PutDigested(q.key, q.memo, q.value)
			r.answerInRun(q, redis.Reply{Kind: redis.KindOK})
		} else if value, ok := r.Table.GetDigested(q.key, q.memo); ok {
			r.answerInRun(q, redis.Reply{Kind: redis.KindBulk, Text: value})
		} else {
			r.answerInRun(q, redis.Reply{Kind: redis.KindNil})
		}
	}
	r.passRun()
	if n > 0 {
		*queue, r.progress = slices.Delete(*queue, 0, n), r.host.Net.Now()
	}
}

// Proposer is the index of the replica that made an entry.
func Proposer(entry []byte) int {
	in := wire.NewReader(view(entry))
	return int(in.Uint())
}

// Apply runs a committed entry.
func (r *Replica) Apply(entry []byte) {
	in := wire.NewReader(view(entry))
	proposer := int(in.Uint())
	batch := in.Uint()
	if proposer != r.Index || batch <= r.applied {
		r.put(in)
		return
	}
	r.applied = batch
	r.serve(&r.reads, func(q *request) bool { return q.batch <= batch })
	for ; len(r.ordered) > 0 && r.ordered[0].batch < batch; r.ordered = r.ordered[1:] {
		r.lose(&r.ordered[0])
	}
	r.serve(&r.ordered, func(q *request) bool { return q.batch == batch })
}

func (r *Replica) put(in wire.Reader) {
	for in.Rest() != "" {
		r.Table.Put(in.Text(), in.Text())
	}
}

// Restore replaces the table with what Save wrote.
func (r *Replica) Restore(snapshot []byte) {
	r.Table = table.Table{}
	r.put(wire.NewReader(view(snapshot)))
}

// Save writes a table's keys and values.
func Save(w io.Writer, t table.Table) error {
	out := bufio.NewWriterSize(w, 256<<10)
	for key, value := range t.Scan() {
		_, _ = out.Write(wire.AppendString(wire.AppendString(out.AvailableBuffer(), key), value))
	}
	return out.Flush()
}

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
