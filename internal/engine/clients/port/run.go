package port

import "iter"

// Run is the replies to consecutive requests of one connection.
type Run struct {
	Conn   int64
	Seq    int64   // of the first
	Bodies []byte  // one after the other
	Sizes  []int32 // of each body
}

// All yields each reply's sequence number and body.
func (r *Run) All() iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		bodies := r.Bodies
		for i, size := range r.Sizes {
			if !yield(r.Seq+int64(i), bodies[:size]) {
				return
			}
			bodies = bodies[size:]
		}
	}
}

// First is the body of the first reply.
func (r *Run) First() []byte { return r.Bodies[:r.Sizes[0]] }

// Drop removes the first reply.
func (r *Run) Drop() {
	r.Bodies = r.Bodies[r.Sizes[0]:]
	r.Sizes = r.Sizes[1:]
	r.Seq++
}

// Bulk is a Frontend that takes a Run at less cost than its replies one by one.
type Bulk interface {
	// ReplyRun is Reply for each of a run's replies. The run is valid only during the call.
	ReplyRun(run *Run)
}

// ReplyRun gives a run's replies to a front end.
func ReplyRun(f Frontend, run *Run) {
	if bulk, ok := f.(Bulk); ok {
		bulk.ReplyRun(run)
		return
	}
	for seq, body := range run.All() {
		f.Reply(run.Conn, seq, body)
	}
}
