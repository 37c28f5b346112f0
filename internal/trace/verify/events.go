package verify

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/engine/disk/record"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/trace/feed"
	"instep/internal/trace/replay"
	"instep/runtime/digest"
	"instep/runtime/wire"
)

// brief is how many bytes of a value a report shows.
const brief = 300

// Event is one recorded event, in the design's terms.
type Event struct {
	Node  int    `json:"node"`
	Event int64  `json:"event"`
	Clock uint64 `json:"clock"` // the Lamport clock of its block, about microseconds since 1970
	// Kind is step, boot, flush-begun, flush-done, release, checkpoint, chain, stop or failed.
	Kind    string   `json:"kind"`
	Detail  string   `json:"detail,omitempty"` // a boot's state, how many outputs are released, or why a step failed
	Step    string   `json:"step,omitempty"`
	Branch  string   `json:"branch,omitempty"` // the named branches that it took
	Line    int      `json:"line,omitempty"`
	Effects []Effect `json:"effects,omitempty"`
	// Value is that of the Query's expression after the event, or Error says why there is none.
	Value string `json:"value,omitempty"`
	Error string `json:"error,omitempty"`

	Pos diag.Pos `json:"-"` // of Line
}

// Effect is one choice, read, write or edit of a step. Values are TLA+ text.
type Effect struct {
	Kind   string   `json:"kind"`           // choose, read, write, goto, or an edit such as set, put or append
	Name   string   `json:"name"`           // of the bound name, resource, label or variable
	Keys   []string `json:"keys,omitempty"` // an index, or a path into the variable
	Values []string `json:"values,omitempty"`
	Line   int      `json:"line"`
	From   *Peer    `json:"from,omitempty"` // for a read of a link
	To     []Peer   `json:"to,omitempty"`   // for a write to one

	pos     diag.Pos
	digest  uint64 // of all the rest but the position
	message uint64 // the digest of what a write sends
}

// Peer is the other end of a message, and the message's place in its stream.
type Peer struct {
	Node  int    `json:"node"`
	Link  int    `json:"link"` // among the resources of the recording's schema
	Early bool   `json:"early"`
	Boot  uint64 `json:"boot,string"` // the sender's nonce
	Seq   uint64 `json:"seq"`         // from 1
}

var (
	eventKinds = map[record.Tag]string{
		record.TagBoot: "boot", record.TagFlushBegun: "flush-begun", record.TagFlushDone: "flush-done", record.TagRelease: "release",
		record.TagCheckpoint: "checkpoint", record.TagChain: "chain", record.TagStop: "stop", record.TagStep: "step",
		record.TagFailed: "failed",
	}
	editKinds = [...]string{
		ir.EditSet: "set", ir.EditCopy: "copy", ir.EditPut: "put", ir.EditMerge: "merge", ir.EditRemove: "remove",
		ir.EditRemoveAll: "remove-all", ir.EditAppend: "append", ir.EditConcat: "concat", ir.EditTail: "tail",
		ir.EditSubSeq: "subseq", ir.EditUnion: "union", ir.EditMinus: "minus", ir.EditLogAppend: "log-append",
		ir.EditLogConcat: "log-concat", ir.EditLogTruncate: "log-truncate", ir.EditLogDrop: "log-drop",
	}
)

func (e Event) String() string {
	text := fmt.Sprintf("  node %d, event %d: %s", e.Node, e.Event, strings.TrimSpace(e.Kind+" "+e.Detail))
	if e.Step != "" {
		text += fmt.Sprintf(" %s (%s:%d)", strings.TrimSuffix(e.Step+"/"+e.Branch, "/"), filepath.Base(e.Pos.File), e.Line)
	}
	for _, effect := range e.Effects {
		text += fmt.Sprintf("\n      %4d  %s", effect.Line, effect)
	}
	return text
}

func (e Effect) String() string {
	target, values := e.Name, strings.Join(e.Values, ", ")
	for _, key := range e.Keys {
		target += "[" + key + "]"
	}
	switch {
	case e.Kind == "goto":
		return "goto " + target
	case e.Kind == "choose":
		return "with " + target + " = " + values
	case e.From != nil:
		return fmt.Sprintf("%s yields %s, from node %d", target, values, e.From.Node)
	case e.Kind == "read":
		return target + " yields " + values
	case e.Kind == "write" || e.Kind == "set" || e.Kind == "copy":
		return target + " := " + values
	}
	return strings.TrimSpace(target + ": " + e.Kind + " " + values)
}

// Query picks events of one node.
type Query struct {
	Node     int
	From, To int64  // the first and the last; a To of 0 is the end
	Expr     string // if set, it is evaluated on the node's state after each
	Redact   bool   // leave out the values
	Limit    int    // of the bytes shown of a value; 0 is none
	Clock    uint64 // if set, the events are in the log that the host had then, and not in its last
	// RequiresVersion says that the design is the folder's own, so the log must be of a version that the folder has.
	RequiresVersion bool

	until uint64 // if set, the replay ends with the last block up to this clock
}

// tracer turns what a node replays into Events.
type tracer struct {
	Query
	expr    *ir.Expr
	visit   func(Event) error
	err     error
	stopped bool
	event   Event
	from    *Peer
	guard   *replay.Guard
	mayGoOn func() bool      // if set, it is asked before each event
	written map[string]int64 // by variable: the last event that wrote it
}

func (t *tracer) begin(n *node, e record.Event) {
	t.event = Event{Node: n.id, Event: n.events, Clock: n.item.Clock, Kind: eventKinds[min(e.Tag, record.TagStep)]}
	switch {
	case n.events < t.From:
	case e.Tag == record.TagBoot:
		t.event.Detail = e.State.String()
	case e.Tag == record.TagFailed && !t.Redact:
		ahead := n.in
		t.event.Detail = strings.Clone(ahead.Text())
	case e.Tag == record.TagRelease:
		t.event.Detail = fmt.Sprint(e.Value)
	case e.Tag >= record.TagStep:
		if i, _ := e.Step(len(n.steps)); i < len(n.steps) && n.steps[i] != nil {
			step := n.steps[i]
			t.event.Step, t.event.Pos, t.event.Line = step.Label, step.Pos, step.Pos.Line
		}
	}
	if e.Tag == record.TagBoot {
		for _, s := range n.state.Slots {
			if s.Var != nil && !s.Survives() {
				t.written[s.Var.Short] = n.events
			}
		}
	}
}

func (n *node) peer(index, link int, lane wire.Lane, p position) Peer {
	return Peer{n.host.Table.NodeID(n.groupID, index), link, lane == wire.Early, p.nonce, p.seq + 1}
}

// sent adds a destination to the write that has just been noted.
func (t *tracer) sent(to Peer, body uint64) {
	if last := len(t.event.Effects) - 1; last >= 0 {
		t.event.Effects[last].To = append(t.event.Effects[last].To, to)
		t.event.Effects[last].message = body
	}
}

func (t *tracer) text(v value.Value) string {
	if t.Redact {
		return "(left out)"
	}
	return v.Brief(cmp.Or(t.Limit, math.MaxInt))
}

func (t *tracer) effect(e replay.Effect) {
	out := Effect{Line: e.Stmt.Position().Line, From: t.from, pos: e.Stmt.Position()}
	t.from = nil
	if s, ok := e.Stmt.(*ir.Assign); ok {
		out.Kind = editKinds[s.Edit]
		out.Name = s.Var.Short
		t.written[s.Var.Short] = t.event.Event
	}
	if t.event.Event < t.From {
		return
	}
	switch s := e.Stmt.(type) {
	case *ir.Either:
		b := &s.Branches[e.Values[0].Int()]
		t.event.Branch, t.event.Pos = withBranch(t.event.Branch, b), startOf(b)
		t.event.Line = t.event.Pos.Line
		return
	case *ir.Choose:
		out.Kind = "choose"
		out.Name = s.Name.Name
	case *ir.Read:
		out.Kind = "read"
		out.Name = s.View.Param
	case *ir.Write:
		out.Kind = "write"
		out.Name = s.View.Param
	case *ir.Goto:
		out.Kind = "goto"
		out.Name = s.Label
	}
	out.digest = digest.String(out.Kind + " " + out.Name)
	for _, key := range e.Keys {
		out.Keys, out.digest = append(out.Keys, t.text(key)), digest.Mix(out.digest, key.Digest())
	}
	for _, v := range e.Values {
		out.Values, out.digest = append(out.Values, t.text(v)), digest.Mix(out.digest, v.Digest())
	}
	t.event.Effects = append(t.event.Effects, out)
}

// withBranch adds a branch to a path of named ones.
func withBranch(path string, b *ir.Branch) string {
	if b.Name == "" {
		return path
	}
	return strings.TrimPrefix(path+"/"+b.Name, "/")
}

// startOf is the place of a branch's first statement. For a macro call, that is in the macro.
func startOf(b *ir.Branch) diag.Pos {
	if len(b.Body) == 0 {
		return b.Pos
	}
	return b.Body[0].Position()
}

// end passes on a good event, and reports whether more are wanted.
func (t *tracer) end(n *node) bool {
	if n.events < t.From {
		return true
	}
	if t.expr != nil {
		if v, err := n.state.Value(t.expr); err != nil {
			t.event.Error = err.Error()
		} else {
			t.event.Value = v.String()
		}
	}
	t.err = t.visit(t.event)
	t.stopped = t.err != nil || n.events == t.To
	return !t.stopped
}

// Events replays one node, and passes the events that q picks to visit. If the
// design cannot follow the recording that far, the Failure says where and why.
// It is an error if all of those events have been deleted.
func Events(ctx context.Context, d *Design, recording feed.Recording, q Query, visit func(Event) error) (*Failure, error) {
	n, err := trace(ctx, d, recording, q, visit)
	if err != nil {
		return nil, err
	}
	if n.failure != nil && q.Redact {
		n.failure.redact()
	}
	return n.failure, nil
}

func trace(ctx context.Context, d *Design, recording feed.Recording, q Query, visit func(Event) error) (*node, error) {
	row, err := recording.Table.Node(q.Node)
	if err != nil {
		return nil, err
	}
	id, place := row.Host, record.NodeID{Group: row.Group, Index: row.Index}
	p, err := recording.PartAt(id, q.Clock)
	if err != nil {
		return nil, err
	}
	parts := map[int][]*feed.Part{id: {p}}
	if q.RequiresVersion {
		if err := requireVersions(parts, &recording); err != nil {
			return nil, err
		}
	}
	m, err := bindVersions(d, parts, &recording)
	if err != nil {
		return nil, err
	}
	h := &host{Host: recording.Hosts[id], id: id, Stretch: feed.Stretch{Part: p}}
	n, err := newNode(m, nil, h, slices.Index(h.Nodes, place))
	if err != nil {
		return nil, err
	}
	t := &tracer{Query: q, visit: visit, written: map[string]int64{}}
	if q.Expr != "" {
		if t.expr, err = m.lower("expression", q.Expr); err != nil {
			return nil, err
		}
	}
	n.tracer = t
	n.state.Trace = t.effect
	n.enterBefore(q)
	if q.To > 0 && n.events >= q.To {
		return nil, fmt.Errorf("node %d's log no longer has the events before %d", q.Node, n.events+1)
	}
	if err := n.replayPart(ctx); err != nil {
		return nil, err
	}
	return n, cmp.Or(n.err, t.err)
}

// enterBefore starts a node that is replayed alone at its last checkpoint before the events of q.
func (n *node) enterBefore(q Query) {
	n.host.Part.StartBefore(n.slot, q.From, q.until)
	n.enter()
}

// replayPart replays a node that has a tracer, for as long as that wants.
func (n *node) replayPart(ctx context.Context) error {
	w := new(worker)
	for next, err := range n.host.Part.Batches(n.slot, cmp.Or(n.tracer.until, math.MaxUint64), n.model.lineage) {
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		n.follow(next, func(*model) *worker { return w })
		if n.tracer.stopped || n.failure != nil || n.err != nil {
			break
		}
	}
	return nil
}
