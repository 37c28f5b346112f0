package gogen

import (
	"cmp"
	"fmt"
	"go/token"
	"maps"
	"slices"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/diag"
	"instep/runtime/schema"
)

type stepKey struct {
	process *types.Process
	label   string
}

// machine writes a role's node.Machine.
type machine struct {
	*generator
	role        *types.Role
	name, begin string
	node, tx    goExpr // the place of the receiver, and the parameter, in every method
	members     namer

	// The names of the struct's fields.
	fields, flushing, flushed map[*types.Var]string
	selves, labels            map[*types.Process]string

	bits                   map[*types.Var]goExpr
	stepNames              map[stepKey]goExpr
	methods                map[string]string // the names of setters and macros, by their code
	setters, macros        []declared
	prefetchers            []prefetcher
	told                   varSet // the tables for which the design has an Expect
	described              schema.Role
	stepReads, branchReads []goExpr // the items of node.Role's lists
	branched               []branched
}

// declared is a method, and where it belongs among those of its kind.
type declared struct {
	module string // the file of a macro, whose rank is its line there
	rank   int
	method *tree.Func
}

func inOrder(methods []declared) (decls []tree.Decl) {
	slices.SortStableFunc(methods, func(a, b declared) int { return cmp.Or(cmp.Compare(a.module, b.module), a.rank-b.rank) })
	for _, d := range methods {
		decls = append(decls, d.method)
	}
	return decls
}

func (g *generator) newMachine(role *types.Role) *machine {
	hasCourier := role.Processes[len(role.Processes)-1].Beside != nil
	m := &machine{
		generator: g, role: role, name: g.globals.fresh(upper(role.Name)),
		described: schema.Role{Name: role.Name, HasCourier: hasCourier, WaitsByLetter: hasCourier},
		node:      newVar("n").Deref(), tx: newVar("tx"), members: newNamer("index", "decoder"),
		fields: map[*types.Var]string{}, flushing: map[*types.Var]string{}, flushed: map[*types.Var]string{},
		selves: map[*types.Process]string{}, labels: map[*types.Process]string{},
		bits: map[*types.Var]goExpr{}, stepNames: map[stepKey]goExpr{}, methods: map[string]string{},
	}
	for _, p := range role.Processes {
		for _, step := range p.Steps {
			types.WalkStmts(step.Body, func(s *types.Stmt) {
				switch s.Kind {
				case types.Assign:
					g.noteInPlace(s.Edit)
				case types.For:
					g.notePerBatch(s)
				}
			})
		}
	}
	return m
}

// field is the place of a variable.
func (m *machine) field(v *types.Var) goExpr { return m.node.Dot(m.fields[v]) }

// label is the place of a process's next step.
func (m *machine) label(p *types.Process) goExpr { return m.node.Dot(m.labels[p]) }

// newWriter begins a method of the node.
func (m *machine) newWriter() *writer {
	w := m.generator.newWriter()
	w.machine = m
	w.fn.Receiver = &tree.Param{Var: m.node.Addr(), Type: tree.PointerTo(tree.Name(m.name))}
	return w
}

// newMethod begins a method that is part of a step, and so takes tx.
func (m *machine) newMethod(pos diag.Pos) *writer {
	w := m.newWriter()
	w.pos = pos
	w.fn.Params = []tree.Param{{Var: m.tx, Type: tree.PointerTo(inNode("Tx"))}}
	return w
}

// declare writes the struct, and the constants for its steps and variables.
func (m *machine) declare() {
	state := &tree.Struct{
		Doc: []string{fmt.Sprintf("%s is the state of one node (%s).", m.name, cite(m.role.Processes[0].Pos))}, Name: m.name,
		Fields: []tree.Spec{{Name: "index", Type: intType, Remark: "in its group"}, {Name: "decoder", Type: decoderType}},
	}
	member := func(field tree.Spec) string {
		field.Name = m.members.fresh(lower(field.Name))
		state.Fields = append(state.Fields, field)
		return field.Name
	}
	var steps, bits []tree.Spec
	for _, p := range m.role.Processes {
		suffix := choose(len(m.role.Processes) > 1, " "+p.Name, "")
		m.selves[p] = member(tree.Spec{Name: "self" + suffix, Type: m.goType(p.ID)})
		m.labels[p] = member(tree.Spec{Name: "pc" + suffix, Type: intType, Remark: "a step, or node.Done"})
		m.described.Vars = append(m.described.Vars, schema.Var{Name: "pc", Process: p.Name, Type: describe(types.SymbolType), Durable: p.KeepsLabel})
		for _, step := range p.Steps {
			name := m.globals.fresh("step" + upper(step.Label))
			steps = append(steps, tree.Spec{Name: name})
			m.stepNames[stepKey{p, step.Label}] = tree.Const(name)
		}
	}
	state.Fields = append(state.Fields, tree.Spec{})
	for i, v := range m.role.Vars {
		m.nameTypes(v.Type, v.Short)
		field := tree.Spec{Name: v.Short, Type: m.goType(v.Type), Remark: choose(v.Durable, "durable", choose(v.Lazy, "lazy", ""))}
		if i == 0 || v.Doc != m.role.Vars[i-1].Doc {
			field.Doc = commentLines(v.Doc)
		}
		m.fields[v] = member(field)
		if v.Flushed {
			m.flushing[v] = member(tree.Spec{Name: v.Short + " flushing", Type: field.Type})
			m.flushed[v] = member(tree.Spec{Name: v.Short + " flushed", Type: field.Type})
		}
		bit := m.globals.fresh("var" + upper(v.Short))
		bits = append(bits, tree.Spec{Name: bit})
		m.bits[v] = tree.Const(bit)
		m.describeVar(v)
	}
	m.steps = append(m.steps, state)
	const varBits = 63 // the last bit is node.Flushed
	m.values = append(m.values,
		numbered("The steps of "+m.name+".", nil, iotaValue, steps),
		numbered("The variables of "+m.name+".", inNode("Vars"), tree.Int(1).Op(token.SHL, iotaValue.Op(token.REM, tree.Int(varBits))), bits))
}

// describeVar adds a variable, and its flushed copies, to the schema.
func (m *machine) describeVar(v *types.Var) {
	described := schema.Var{Name: v.Short, Type: describeAs(v.Type, v.Durable || v.Lazy), Durable: v.Durable || v.Lazy, ByCourier: v.ByCourier}
	if v.Owner != nil {
		described.Process = v.Owner.Name
	}
	for _, migration := range m.options.Migrations {
		for _, field := range slices.Sorted(maps.Keys(migration.Fields)) {
			if described.Durable && m.HoldsAsKey(v.Type, field) {
				described.Keyed = append(described.Keyed, field)
			}
		}
	}
	m.described.Vars = append(m.described.Vars, described)
	if v.Flushed {
		for _, suffix := range []string{"@flushing", "@flushed"} {
			m.described.Vars = append(m.described.Vars, schema.Var{Name: v.Short + suffix, Process: described.Process, Type: described.Type})
		}
	}
}

// implement declares what w has built as a method of node.Machine.
func (m *machine) implement(name string, w *writer) {
	m.steps = append(m.steps, w.finish(name, name+" implements node.Machine."))
}

func (m *machine) generate() {
	m.planPrefetches()
	var cases tree.Block
	for _, p := range m.role.Processes {
		for _, step := range p.Steps {
			cases = append(cases, tree.Case(m.stepNames[stepKey{p, step.Label}], tree.Return(m.node.Method(m.step(p, step), m.tx))))
		}
	}
	m.steps = append(m.steps, inOrder(m.macros)...)
	m.edits = append(m.edits, inOrder(m.setters)...)

	w := m.newMethod(diag.Pos{})
	w.gives(boolType)
	w.do(m.node.Dot("decoder").Method("reset"))
	w.emit(tree.Switch(w.param("step", intType), cases...), tree.Return(tree.False))
	m.implement("Step", w)

	m.first()
	m.currentLabel()
	m.lifecycle()
	m.checkpoints()
	m.status()
	m.schema.Roles = append(m.schema.Roles, m.described)
}

func (m *machine) currentLabel() {
	w := m.newWriter()
	process := w.param("process", intType)
	w.gives(intType)
	for i, p := range m.role.Processes[1:] {
		w.emit(tree.If(process.Op(token.EQL, tree.Int(i+1)), tree.Return(m.label(p))))
	}
	w.returns(m.label(m.role.Processes[0]))
	m.implement("Label", w)
}
