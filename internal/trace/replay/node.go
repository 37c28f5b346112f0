package replay

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/runtime/digest"
)

// World is the recording and the resources, as the steps of one Node see them.
// Each method is asked once for a statement, and the function that it returns
// is called whenever the statement runs. Those may fail the step with Reject.
type World interface {
	Either(*ir.Step, *ir.Either) func() int
	// Choose's values may be temporary, and so may Read's.
	Choose(*ir.Step, *ir.Choose) func() value.Value
	// Read and Write give nil for a view whose Model is to be run. index is None if there is none.
	Read(*ir.Step, *ir.Read) func(index value.Value) value.Value
	Write(*ir.Step, *ir.Write) func(index, v value.Value, digest uint64)
}

// Reject fails the running step. Only a World's functions may call it.
func Reject(s ir.Stmt, format string, args ...any) { panic(eval.Errorf(s.Position(), format, args...)) }

// Effect is one thing that a replayed step did. Its values are temporary.
type Effect struct {
	Stmt ir.Stmt       // an Either, Choose, Read, Write, Assign or Goto
	Keys []value.Value // an Assign's path, or a resource's index
	// Values is the branch's number, the value chosen, read or written, or an Assign's Args.
	Values []value.Value
}

// Slot is one variable of a Node.
type Slot struct {
	// Value, and the copies behind Flushed. They change in place: Keep what must last.
	Value             value.Value
	pool              *value.Pool // for what is appended to it; nil until something is
	Flushing, Flushed value.Value

	Var     *ir.Var     // nil for a label
	Process *ir.Process // nil for a global
	initial value.Value
	bit     uint64        // in Node.Written
	batched bool          // puts may be postponed
	puts    eval.PutBatch // those that have been

	prefetched int // about how many items at its front have had their keys prefetched
}

// Labels is the bit that stands for the labels. Any step may change one, so none sets it.
const Labels = 1

// putDeferred brings Value up to date.
func (s *Slot) putDeferred() { s.puts.Flush(&s.Value) }

// Survives reports whether a restart leaves the slot as it is.
func (s *Slot) Survives() bool { return s.Var != nil && (s.Var.Durable || s.Var.Lazy) }

// Node is the state of one node, on which recorded steps are run again. It may
// move between goroutines, but only one may use it at a time.
type Node struct {
	// Chain is the digest chain. Dirty is set by each write to a durable variable.
	Chain uint64
	Dirty bool
	// Written gains a bit for each variable that a step writes. Several may share one, and those of labels are Labels.
	Written uint64
	// Trace, if set, is told what steps do.
	Trace func(Effect)
	// Unmixed, if set before a step first runs, picks the writes that the World folds into Chain itself.
	// It is given no digest of their values.
	Unmixed func(*ir.Write) bool
	// AsWritten, if set before a step first runs, says that the digests are of the assignments as the design spells them.
	AsWritten bool
	// HalfRewritten, if set by then, says that the compiler went on rewriting a step after its fuel was spent.
	// The edits of such a step are not known, so it is beyond a limit.
	HalfRewritten bool
	// Assumed is set if a step has taken a recursion that is too deep for the evaluator to have failed on the node too.
	// Until a whole digest bears that out, a difference shows only that the node went deeper.
	Assumed *eval.Error
	// Slots has the variables, and each process's label.
	Slots []*Slot

	program   *Program
	m         *eval.Machine
	arena     *value.Arena  // the machine's
	stack     []value.Value // what opPush has noted
	world     World
	processes []*ir.Process
	ids       []value.Value
	failed    *Guard
	audits    []audits // by step
	reached   siteSet  // by the running step
	slab      slab
	trying    *instruction // the opTry that is in force, or nil
	copied    []*Slot      // those of which some step asks for Flushed
	tables    []*Slot      // those into which some step puts
	keys      []uint64     // the digests that are being prefetched
}

// Node makes a node in its initial state. It hosts one instance of each of
// processes, with the given ids, and holds vars.
func (p *Program) Node(processes []*ir.Process, ids []value.Value, vars []*ir.Var, world World) (*Node, error) {
	arena := new(value.Arena)
	n := &Node{program: p, m: p.MachineOn(arena), arena: arena, world: world, processes: processes, ids: ids}
	err := n.m.Do(func() { n.makeSlots(vars) })
	return n, err
}

// makeSlots gives the node its labels and vars, with their initial values.
func (n *Node) makeSlots(vars []*ir.Var) {
	var slots []Slot // side by side, since Swap goes through them all
	copied := map[*ir.Var]bool{}
	put := map[*ir.Var]bool{}
	for _, process := range n.processes {
		slots = append(slots, Slot{Process: process, initial: value.Symbol(process.Steps[0].Label)})
		n.audits = append(n.audits, make([]audits, len(process.Steps))...)
		u := n.program.usesOf(process)
		maps.Copy(copied, u.flushed)
		maps.Copy(put, u.put)
	}
	for _, v := range vars {
		owners := []*ir.Process{v.Process}
		if v.PerSelf && v.Process == nil {
			owners = n.processes
		} else if v.PerSelf {
			owners = slices.DeleteFunc(slices.Clone(n.processes), func(p *ir.Process) bool { return p.Declared() != v.Process })
		}
		for _, owner := range owners {
			slots = append(slots, Slot{Var: v, Process: owner, initial: n.initial(v, owner), batched: put[v] && !copied[v]})
		}
	}
	for i := range slots {
		s := &slots[i]
		s.Value = s.initial
		s.bit = Labels
		if s.Var != nil {
			s.bit = 2 << (i % 63)
		}
		n.Slots = append(n.Slots, s)
		if copied[s.Var] {
			n.copied = append(n.copied, s)
		}
		if put[s.Var] {
			n.tables = append(n.tables, s)
		}
	}
	n.Restart()
}

// Initial is the value with which a global starts: the first, if there is a choice.
func (n *Node) Initial(v *ir.Var) (start value.Value, err error) {
	err = n.m.Do(func() { start = n.initial(v, nil) })
	return start, err
}

// initial is the value that v, or owner's part of it, starts with.
func (n *Node) initial(v *ir.Var, owner *ir.Process) value.Value {
	start := func(e *ir.Expr) eval.Code {
		return eval.Closure(func() value.Value {
			if e.Op == ir.OpOwn {
				return n.initial(e.Var, owner)
			}
			return n.initial(e.Var, nil)
		})
	}
	c := n.scope(owner, eval.Variables{Current: start, Flushed: start})
	e := v.Init
	switch {
	case e == nil:
		panic(eval.Errorf(v.Pos, "%s has no initial value", v.Name))
	case owner != nil && v.Own != nil:
		e = v.Own
	case owner != nil && v.PerSelf && e.Op == ir.OpFunc:
		c = c.WithConstant(e.Binders[0].Names[0], c.Self())
		e = e.Args[0]
	}
	k := c.Value(e)
	if v.InitIn {
		for _, first := range eval.As(value.KindSet, e, k.Get()).Items() {
			return value.Keep(first)
		}
		panic(eval.Errorf(v.Pos, "%s has no initial value", v.Name))
	}
	return value.Keep(k.Get())
}

// scope compiles for p, which may be nil.
func (n *Node) scope(p *ir.Process, vars eval.Variables) eval.Compiler {
	if i := slices.Index(n.processes, p); i >= 0 && p.Self != nil {
		return n.m.Compiler(vars, n.ids[i]).WithConstant(p.Self, n.ids[i])
	}
	return n.m.Compiler(vars, value.None)
}

// slot finds a global, or p's part of a variable. The label is under nil.
func (n *Node) slot(v *ir.Var, p *ir.Process) *Slot {
	if v == n.program.Design.PC {
		v = nil
	}
	for _, s := range n.Slots {
		if s.Var == v && (s.Process == nil || s.Process == p) {
			return s
		}
	}
	return nil
}

// live is the node's state as p's steps see it.
func (n *Node) live(p *ir.Process) eval.Variables {
	reader := func(part func(*Slot) *value.Value) func(*ir.Expr) eval.Code {
		return func(e *ir.Expr) eval.Code {
			if e.Op == ir.OpOwn || !e.Var.PerSelf {
				s := n.slot(e.Var, p)
				if s != nil && s.batched {
					return eval.Closure(func() value.Value {
						s.putDeferred()
						return s.Value
					})
				}
				if s != nil {
					return eval.Code{Slot: part(s)}
				}
			}
			return eval.Closure(func() value.Value { return n.whole(e, part) })
		}
	}
	return eval.Variables{
		Current: reader(func(s *Slot) *value.Value { return &s.Value }),
		Flushed: reader(func(s *Slot) *value.Value { return &s.Flushed }),
	}
}

// whole is a variable of processes, as a function on the node's own ids.
func (n *Node) whole(e *ir.Expr, part func(*Slot) *value.Value) value.Value {
	n.PutDeferred()
	f := value.EmptySeq
	for i, p := range n.processes {
		if s := n.slot(e.Var, p); s != nil {
			f = n.arena.Put(f, n.ids[i], *part(s))
		}
	}
	if f.Len() == 0 || e.Op == ir.OpOwn {
		panic(eval.Errorf(e.Pos, "%s is not part of this node's state", e.Var.Short))
	}
	return f
}

// Arena is where the node makes temporary values, and where its World should.
// Between steps, the caller may overwrite it with a copy of a larger, empty one.
func (n *Node) Arena() *value.Arena { return n.arena }

// Swap exchanges the states of two nodes that were made from the same arguments,
// so that one can run its compiled steps on the state of many.
func (n *Node) Swap(other *Node) {
	n.Chain, other.Chain = other.Chain, n.Chain
	n.Dirty, other.Dirty = other.Dirty, n.Dirty
	n.Trace, other.Trace = other.Trace, n.Trace
	n.audits, other.audits = other.audits, n.audits
	for i, s := range n.Slots {
		o := other.Slots[i]
		s.Value, o.Value = o.Value, s.Value
		s.pool, o.pool = o.pool, s.pool
	}
	for i, s := range n.copied {
		o := other.copied[i]
		s.Flushing, o.Flushing = o.Flushing, s.Flushing
		s.Flushed, o.Flushed = o.Flushed, s.Flushed
	}
}

// Restart resets labels and volatile variables.
func (n *Node) Restart() {
	n.PutDeferred()
	for _, s := range n.Slots {
		if keptLabel := s.Var == nil && s.Process.KeepsLabel; !s.Survives() && !keptLabel {
			s.Value = s.initial
		}
	}
	n.FlushBegun()
	n.FlushDone()
}

// FlushBegun copies the variables of which steps ask for Flushed.
func (n *Node) FlushBegun() {
	for _, s := range n.copied {
		s.Flushing = value.Pack(s.Value)
	}
}

// FlushDone publishes those copies.
func (n *Node) FlushDone() {
	for _, s := range n.copied {
		s.Flushed = s.Flushing
	}
}

// Durable is the digest of what survives a restart, as a boot event records it.
func (n *Node) Durable() (sum uint64) {
	n.PutDeferred()
	for _, s := range n.Slots {
		if s.Survives() {
			sum += digest.Entry(digest.String(s.Var.Short), s.Value.Digest())
		}
	}
	return sum
}

// Value evaluates e on the node's state. A variable of a process stands for that process's own value.
func (n *Node) Value(e *ir.Expr) (v value.Value, err error) {
	n.PutDeferred()
	own := func(part func(*Slot) value.Value) func(*ir.Expr) eval.Code {
		return func(e *ir.Expr) eval.Code {
			for _, p := range n.processes {
				if s := n.slot(e.Var, p); s != nil {
					return eval.Code{Slot: new(part(s))}
				}
			}
			return eval.Failing(eval.Errorf(e.Pos, "%s is not part of this node's state", e.Var.Short))
		}
	}
	c := n.scope(nil, eval.Variables{
		Current: own(func(s *Slot) value.Value { return s.Value }),
		Flushed: own(func(s *Slot) value.Value {
			if slices.Contains(n.copied, s) {
				return s.Flushed
			}
			return value.None
		}),
	})
	err = n.m.Do(func() { v = value.Keep(c.Value(e).Get()) })
	return v, err
}

// PutDeferred brings the Values of Slots up to date. Only code inside Try needs it.
func (n *Node) PutDeferred() {
	for _, s := range n.tables {
		s.putDeferred()
	}
}
