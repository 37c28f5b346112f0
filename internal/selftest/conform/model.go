package conform

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/checker/check"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
)

// model is what `instep check` explores for a drawn design, one step at a time.
type model struct {
	*ir.Design
	machine *eval.Machine
	vars    map[string]*ir.Var
	initial []eval.State
	nodes   []modelNode
	client  *eval.Action
	faults  map[string]*eval.Action // by name
	flushes []*eval.Action
	// background has the fair actions that the checker added.
	background []*eval.Action
	// wanted narrows the choice from a large set, which is a clock's, to its ends and to these variables' values.
	wanted map[string]int64
	// tries counts the successors that have been looked at.
	tries int
}

// modelNode is one node of a model.
type modelNode struct {
	ids       []value.Value // of its processes
	processes []*eval.Action
	variables [][]*ir.Var // of each process, that the design declares
	unflushed *eval.Formula
}

func loadModel(design *Design, p *project.Project) (*model, error) {
	d, err := check.Load(p, check.Plan(p)[0], nil)
	if err != nil {
		return nil, err
	}
	m := &model{Design: d, machine: eval.New(d).Machine(), vars: map[string]*ir.Var{}, faults: map[string]*eval.Action{}}
	m.machine.Choose(m)
	for _, v := range d.Vars {
		m.vars[v.Name] = v
	}
	for _, r := range design.roles {
		for i := range r.size {
			m.addNode(r, i)
		}
	}
	if err := m.findOthers(); err != nil {
		return nil, err
	}
	return m, m.machine.Init(func(s eval.State) bool {
		m.initial = append(m.initial, s.Clone())
		return true
	})
}

func (m *model) addNode(r *role, index int) {
	var n modelNode
	for _, p := range r.processes {
		id := value.Int(int64(p.base + index + 1))
		n.ids = append(n.ids, id)
		n.processes = append(n.processes, m.machine.Instance(m.process(p.name), id))
		var variables []*ir.Var
		for _, v := range p.variables {
			variables = append(variables, m.vars[v.name])
		}
		n.variables = append(n.variables, variables)
	}
	unflushed := m.Defs[slices.IndexFunc(m.Defs, func(d *ir.Def) bool { return d.Name == "UnflushedSteps" })]
	id := &ir.Expr{Op: ir.OpInt, Int: n.ids[0].Int()}
	n.unflushed = m.machine.Formula(eval.Term{Expr: &ir.Expr{Op: ir.OpCall, Def: unflushed, Args: []*ir.Expr{id}}})
	m.nodes = append(m.nodes, n)
}

func (m *model) process(name string) *ir.Process {
	return m.Processes[slices.IndexFunc(m.Processes, func(p *ir.Process) bool { return p.Name == name })]
}

// findOthers finds the client, and the steps that the checker added.
func (m *model) findOthers() error {
	m.client = m.machine.Instance(m.process("Client"), value.Int(clientID))
	for _, p := range m.Processes {
		if !p.Added {
			continue
		}
		ids, err := m.machine.Const(p.IDs)
		if err != nil {
			return err
		}
		action := m.machine.Instance(p, ids.Items()[0])
		if strings.HasPrefix(p.Name, "Flush") {
			m.flushes = append(m.flushes, action)
		} else {
			m.faults[p.Name] = action
		}
	}
	for _, e := range m.Model.Fairness {
		if e.Op == ir.OpWF && ir.Reaches(e, func(e *ir.Expr) bool { return e.Step != nil && e.Step.Process.Added }) {
			m.background = append(m.background, m.machine.Action(eval.Term{Expr: e.Args[1]}))
		}
	}
	return nil
}

// Branch implements eval.Chooser.
func (m *model) Branch(_ diag.Pos, n int, try func(int) bool) bool {
	for i := range n {
		if !try(i) {
			return false
		}
	}
	return true
}

// Element implements eval.Chooser. Leaving elements out can hide a behaviour of the model, but never invent one.
func (m *model) Element(at diag.Pos, set []value.Value, try func(int) bool) bool {
	const large = 1000
	if len(set) < large || !set[0].IsInt() {
		return m.Branch(at, len(set), try)
	}
	places := []int{0, len(set) - 1}
	for name, x := range m.wanted {
		if i := x - set[0].Int(); strings.HasPrefix(name, "time") && i > 0 && i < int64(len(set)-1) {
			places = append(places, int(i))
		}
	}
	return m.Branch(at, len(places), func(i int) bool { return try(places[i]) })
}

// modelFailure is a failed assertion, or an expression without a value, in a state that the model reaches. `check` refuses such a design.
type modelFailure struct{ error }

// successors lists the successors of s that pass keep.
func (m *model) successors(a *eval.Action, s eval.State, keep func(eval.State) bool) (found []eval.State, err error) {
	err = a.Successors(s, func(next eval.State) bool {
		m.tries++
		if keep(next) {
			found = append(found, next.Clone())
		}
		return true
	})
	if err != nil {
		return nil, modelFailure{err}
	}
	return found, nil
}

func all(eval.State) bool { return true }

var orderShape = value.Shape("at", "body", "conn", "front", "op", "seq")

// ordered is s, with an order for the client or for the faults.
func (m *model) ordered(s eval.State, o order) eval.State {
	record, fields := new(value.Arena).NewFunc(orderShape)
	copy(fields, []value.Value{m.nodes[o.node].ids[0], value.Int(o.body), value.Int(o.conn), value.String(o.front), value.String(string(o.op)), value.Int(o.seq)})
	s = slices.Clone(s)
	s[m.vars["order"].Index] = value.Keep(record)
	return s
}

// own is one process's value of a variable.
func own(s eval.State, v *ir.Var, id value.Value) value.Value {
	x, _ := s[v.Index].Get(id)
	return x
}

// digest tells states apart.
func digest(s eval.State) (h uint64) {
	for _, v := range s {
		h = h*0x9e3779b97f4a7c15 + v.Digest()
	}
	return h
}

func (m *model) describe(s eval.State) string {
	var b strings.Builder
	for i, v := range m.Vars {
		fmt.Fprintf(&b, "    %s = %s\n", v.Name, s[i].Brief(400))
	}
	return b.String()
}
