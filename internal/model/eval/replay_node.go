package eval

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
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
func Reject(s ir.Stmt, format string, args ...any) { panic(errorf(s.Position(), format, args...)) }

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
	batched bool      // puts may be postponed
	puts    []textPut // those that have been
}

// Survives reports whether a restart leaves the slot as it is.
func (s *Slot) Survives() bool { return s.Var != nil && (s.Var.Durable || s.Var.Lazy) }

// Node is the state of one node, on which recorded steps are run again. It may
// move between goroutines, but only one may use it at a time.
type Node struct {
	// Chain is the digest chain. Dirty is set by each write to a durable variable.
	Chain uint64
	Dirty bool
	// Trace, if set, is told what steps do.
	Trace func(Effect)
	// Unmixed, if set before a step first runs, picks the writes that the World folds into Chain itself.
	// It is given no digest of their values.
	Unmixed func(*ir.Write) bool
	// AsWritten, if set before a step first runs, says that the digests are of the assignments as the design spells them.
	AsWritten bool
	// Slots has the variables, and each process's label.
	Slots []*Slot

	m         *Machine
	world     World
	processes []*ir.Process
	ids       []value.Value
	failed    *Guard
	unaudited int // how many audits are skipped, since the state was too large for the last
	slab      slab
	trying    *instruction // the opTry that is in force, or nil
	copied    []*Slot      // those of which some step asks for Flushed
}

// nodeFrame says where one replayed process finds its variables.
type nodeFrame struct {
	variable func(*ir.Expr) code
	flushed  func(*ir.Expr) code
}

// Node makes a node in its initial state. It hosts one instance of each of
// processes, with the given ids, and holds vars.
func (p *Program) Node(processes []*ir.Process, ids []value.Value, vars []*ir.Var, world World) (n *Node, err error) {
	n = &Node{m: p.machine(new(value.Arena)), world: world, processes: processes, ids: ids}
	defer n.m.leave(height{}, 0, &err)
	var slots []Slot // side by side, since Swap goes through them all
	copied := map[*ir.Var]bool{}
	put := map[*ir.Var]bool{}
	for _, process := range processes {
		slots = append(slots, Slot{Process: process, initial: value.Symbol(process.Steps[0].Label)})
		u := p.usesOf(process)
		maps.Copy(copied, u.flushed)
		maps.Copy(put, u.put)
	}
	for _, v := range vars {
		owners := []*ir.Process{v.Process}
		if v.PerSelf && v.Process == nil {
			owners = processes
		}
		for _, owner := range owners {
			slots = append(slots, Slot{Var: v, Process: owner, initial: n.initial(v, owner), batched: put[v] && !copied[v]})
		}
	}
	for i := range slots {
		s := &slots[i]
		s.Value = s.initial
		n.Slots = append(n.Slots, s)
		if copied[s.Var] {
			n.copied = append(n.copied, s)
		}
	}
	n.Restart()
	return n, nil
}

// uses is the variables that a process puts into, and those of which it asks for Flushed.
type uses struct{ put, flushed map[*ir.Var]bool }

func (p *Program) usesOf(process *ir.Process) uses {
	if known, ok := p.uses.Load(process); ok {
		return known.(uses)
	}
	u := uses{map[*ir.Var]bool{}, map[*ir.Var]bool{}}
	for _, step := range process.Steps {
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			if s, ok := s.(*ir.Assign); ok && s.Edit == ir.EditPut && len(s.Path) == 0 {
				u.put[s.Var] = true
			}
		})
		reachSteps(step.Body, func(e *ir.Expr) {
			if e.Op == ir.OpFlushed {
				u.flushed[e.Args[0].Var] = true
			}
		})
	}
	p.uses.Store(process, u)
	return u
}

// reachSteps visits the expressions in body, in its models, and in the definitions that they call.
func reachSteps(body []ir.Stmt, visit func(*ir.Expr)) {
	var roots []*ir.Expr
	var walk func([]ir.Stmt)
	walk = func(body []ir.Stmt) {
		ir.WalkStmts(body, func(s ir.Stmt) {
			roots = append(roots, ir.Operands(s)...)
			if r, ok := s.(*ir.Read); ok && !r.View.Standard {
				walk(r.Model)
			} else if w, ok := s.(*ir.Write); ok && !w.View.Standard {
				walk(w.Model)
			}
		})
	}
	walk(body)
	ir.Reach(visit, roots...)
}

// Initial is the value with which a global starts: the first, if there is a choice.
func (n *Node) Initial(v *ir.Var) (start value.Value, err error) {
	defer n.m.leave(n.m.height(), n.m.arena.Mark(), &err)
	return n.initial(v, nil), nil
}

// initial is the value that v, or owner's part of it, starts with.
func (n *Node) initial(v *ir.Var, owner *ir.Process) value.Value {
	start := func(e *ir.Expr) code {
		return closure(func() value.Value {
			if e.Op == ir.OpOwn {
				return n.initial(e.Var, owner)
			}
			return n.initial(e.Var, nil)
		})
	}
	c := n.scope(owner, &nodeFrame{start, start})
	e := v.Init
	switch {
	case e == nil:
		panic(errorf(v.Pos, "%s has no initial value", v.Name))
	case owner != nil && v.Own != nil:
		e = v.Own
	case owner != nil && v.PerSelf && e.Op == ir.OpFunc:
		c = c.withConstant(e.Binders[0].Names[0], c.frame.self)
		e = e.Args[0]
	}
	k := c.value(e)
	if v.InitIn {
		for _, first := range as(value.KindSet, e, k.get()).Items() {
			return value.Keep(first)
		}
		panic(errorf(v.Pos, "%s has no initial value", v.Name))
	}
	return value.Keep(k.get())
}

func (n *Node) scope(p *ir.Process, f *nodeFrame) scope {
	c := scope{m: n.m, frame: &frame{node: f, self: value.None}}
	if i := slices.Index(n.processes, p); i >= 0 && p.Self != nil {
		c.frame.self = n.ids[i]
		return c.withConstant(p.Self, n.ids[i])
	}
	return c
}

// slot finds a global, or p's part of a variable. The label is under nil.
func (n *Node) slot(v *ir.Var, p *ir.Process) *Slot {
	if v == n.m.prog.Design.PC {
		v = nil
	}
	for _, s := range n.Slots {
		if s.Var == v && (s.Process == nil || s.Process == p) {
			return s
		}
	}
	return nil
}

// live is the scope in which p's steps see the node's state.
func (n *Node) live(p *ir.Process) scope {
	reader := func(part func(*Slot) *value.Value) func(*ir.Expr) code {
		return func(e *ir.Expr) code {
			if e.Op == ir.OpOwn || !e.Var.PerSelf {
				if s := n.slot(e.Var, p); s != nil && s.batched {
					return closure(func() value.Value {
						s.putDeferred()
						return s.Value
					})
				} else if s != nil {
					return code{slot: part(s)}
				}
			}
			return closure(func() value.Value { return n.whole(e, part) })
		}
	}
	return n.scope(p, &nodeFrame{
		variable: reader(func(s *Slot) *value.Value { return &s.Value }),
		flushed:  reader(func(s *Slot) *value.Value { return &s.Flushed }),
	})
}

// whole is a variable of processes, as a function on the node's own ids.
func (n *Node) whole(e *ir.Expr, part func(*Slot) *value.Value) value.Value {
	n.PutDeferred()
	f := value.EmptySeq
	for i, p := range n.processes {
		if s := n.slot(e.Var, p); s != nil {
			f = n.m.arena.Put(f, n.ids[i], *part(s))
		}
	}
	if f.Len() == 0 || e.Op == ir.OpOwn {
		panic(errorf(e.Pos, "%s is not part of this node's state", e.Var.Short))
	}
	return f
}

// Arena is where the node makes temporary values, and where its World should.
// Between steps, the caller may overwrite it with a copy of a larger, empty one.
func (n *Node) Arena() *value.Arena { return n.m.arena }

// Swap exchanges the states of two nodes that were made from the same arguments,
// so that one can run its compiled steps on the state of many.
func (n *Node) Swap(other *Node) {
	n.Chain, other.Chain = other.Chain, n.Chain
	n.Dirty, other.Dirty = other.Dirty, n.Dirty
	n.Trace, other.Trace = other.Trace, n.Trace
	n.unaudited, other.unaudited = other.unaudited, n.unaudited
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
	defer n.m.leave(n.m.height(), n.m.arena.Mark(), &err)
	n.PutDeferred()
	own := func(part func(*Slot) value.Value) func(*ir.Expr) code {
		return func(e *ir.Expr) code {
			for _, p := range n.processes {
				if s := n.slot(e.Var, p); s != nil {
					return code{slot: new(part(s))}
				}
			}
			return failing(errorf(e.Pos, "%s is not part of this node's state", e.Var.Short))
		}
	}
	k := n.scope(nil, &nodeFrame{
		variable: own(func(s *Slot) value.Value { return s.Value }),
		flushed: own(func(s *Slot) value.Value {
			if slices.Contains(n.copied, s) {
				return s.Flushed
			}
			return value.None
		}),
	}).value(e)
	return value.Keep(k.get()), nil
}
