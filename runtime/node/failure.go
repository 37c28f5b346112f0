package node

import (
	"fmt"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/runtime/wire"
)

// A step edits variables in place, so one that fails halfway leaves them in no state of the
// design. Nothing is kept for undoing it. The node throws its variables away instead: its
// recording, which never held the step, gives them back to whoever replays it.

// Failure is why the node takes no more steps, or nil.
func (n *Node) Failure() error { return n.failure }

// Events is the number of the node's events, over all its boots.
func (n *Node) Events() uint64 { return n.events }

// LastChange is, for a node that has failed, the number of events after which no other changes its variables.
func (n *Node) LastChange() uint64 { return n.lastChange }

// CheckStart gives the error of an initial value that node index cannot evaluate. New would panic with it.
func (d *Design) CheckStart(index int) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v (an initial value)", cause)
		}
	}()
	d.New(index)
	return nil
}

// explain gives the error for what the running step panicked with, while the panic's stack is still there.
func (n *Node) explain(cause any) error {
	if n.design.Explain != nil {
		cause = n.design.Explain(cause)
	}
	step := n.names[n.running]
	if err, ok := cause.(error); ok {
		return fmt.Errorf("%w (step %s of %s)", err, step.Label, step.Process)
	}
	return fmt.Errorf("%v (step %s of %s)", cause, step.Label, step.Process)
}

// fail takes back the running step, and stops the node. The outputs of earlier steps still leave after their flush.
func (n *Node) fail(cause any) error {
	tx := &n.tx
	n.failure = n.explain(cause)
	tx.rewind(&n.begin)
	n.note(record.Event{Tag: record.TagFailed, Value: uint64(n.running)})
	tx.Rec = wire.AppendString(tx.Rec, n.failure.Error())
	tx.Rec = wire.AppendString(tx.Rec, string(n.appendOffers(nil)))

	n.machine = failed{n}
	n.lastChange = n.events
	n.processes = nil
	n.awake = false
	n.deadline = Never
	n.watch = watch{}
	for i := range n.resources {
		n.resources[i].dropInputs()
	}
	return n.failure
}

func (r *resource) dropInputs() {
	r.ready = nil
	r.portEnd = portEnd{ordinal: r.ordinal}
	for i := range r.streams {
		r.streams[i].messages = queue[Message]{}
		r.streams[i].bytes = 0
	}
}

// failed is the Machine of a node that has failed. It has no variables and no steps.
type failed struct{ node *Node }

func (failed) Label(int) int              { return Done }
func (failed) Step(*Tx, int) bool         { return false }
func (failed) First(*Tx, int, uint64) int { return 64 }
func (failed) Restart()                   {}
func (f failed) FlushBegun()              { f.node.lastChange = f.node.events }
func (f failed) FlushDone()               { f.node.lastChange = f.node.events }
func (failed) Durable() uint64            { return 0 }
func (failed) Snapshot() func(*Encoder)   { return nil }
func (failed) Load(r *wire.Reader)        { r.Fail() }
func (failed) Status() port.Status        { return port.Status{} }
func (failed) Report() map[string]any     { return map[string]any{} }
