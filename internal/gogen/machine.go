package gogen

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/ir"
	"instep/internal/types"
	"instep/runtime/schema"
)

// maxBranches is the most branches of one step that can sleep by themselves.
const maxBranches = 64

type stepKey struct {
	process *types.Process
	label   string
}

// machine writes a role's node.Machine. Its maps hold Go code, with n as the node.
type machine struct {
	*generator
	role                      *types.Role
	name, begin               string
	members                   namer
	fields, flushing, flushed map[*types.Var]string
	bits                      map[*types.Var]string
	selves, labels            map[*types.Process]string
	stepNames                 map[stepKey]string
	lines                     map[string][]string // of each source file
	described                 schema.Role
	stepReads, branchReads    []string // the items of node.Role's lists
	branched                  []branched
}

// branched is a step whose branches sleep by themselves.
type branched struct {
	step   string
	names  []string
	bodies [][]*types.Stmt
}

func (g *generator) newMachine(role *types.Role) *machine {
	m := &machine{
		generator: g, role: role, name: g.globals.fresh(upper(role.Name)), described: schema.Role{Name: role.Name},
		members: newNamer("index", "decoder"), lines: map[string][]string{}, stepNames: map[stepKey]string{},
		fields: map[*types.Var]string{}, flushing: map[*types.Var]string{}, flushed: map[*types.Var]string{}, bits: map[*types.Var]string{},
		selves: map[*types.Process]string{}, labels: map[*types.Process]string{},
	}
	for _, source := range g.Design.Sources {
		m.lines[source.Name] = strings.Split(source.Text, "\n")
	}
	for _, p := range role.Processes {
		for _, step := range p.Steps {
			types.WalkStmts(step.Body, func(s *types.Stmt) {
				if s.Kind == types.Assign {
					g.noteInPlace(s.Edit)
				}
			})
		}
	}
	return m
}

func (m *machine) newWriter(params ...string) *writer {
	w := m.generator.newWriter(params...)
	w.machine, w.located = m, true
	return w
}

// declare writes the struct, and the constants for its steps and variables.
func (m *machine) declare() {
	var fields, steps, bits strings.Builder
	member := func(name, goType, remark string) string {
		name = m.members.fresh(lower(name))
		fmt.Fprintf(&fields, "%s %s%s\n", name, goType, remark)
		return "n." + name
	}
	for _, p := range m.role.Processes {
		suffix := ""
		if len(m.role.Processes) > 1 {
			suffix = " " + p.Name
		}
		m.selves[p], m.labels[p] = member("self"+suffix, m.goType(p.ID), ""), member("pc"+suffix, "int", " // a step, or node.Done")
		m.described.Vars = append(m.described.Vars, schema.Var{Name: "pc", Process: p.Name, Type: describe(types.SymbolType)})
		for _, step := range p.Steps {
			name := m.globals.fresh("step" + upper(step.Label))
			fmt.Fprintf(&steps, "%s = %d\n", name, len(m.stepNames))
			m.stepNames[stepKey{p, step.Label}] = name
		}
	}
	fields.WriteString("\n")
	for i, v := range m.role.Vars {
		m.nameTypes(v.Type, v.Short)
		goType, remark := m.goType(v.Type), map[[2]bool]string{{true, false}: " // durable", {false, true}: " // lazy"}[[2]bool{v.Durable, v.Lazy}]
		described := schema.Var{Name: v.Short, Type: describe(v.Type), Durable: v.Durable || v.Lazy}
		if v.Owner != nil {
			described.Process = v.Owner.Name
		}
		if i == 0 || v.Doc != m.role.Vars[i-1].Doc {
			fields.WriteString(comment(v.Doc))
		}
		m.fields[v], m.bits[v] = member(v.Short, goType, remark), m.globals.fresh("var"+upper(v.Short))
		fmt.Fprintf(&bits, "%s node.Vars = 1 << %d\n", m.bits[v], i%63)
		m.described.Vars = append(m.described.Vars, described)
		if v.Flushed {
			m.flushing[v], m.flushed[v] = member(v.Short+" flushing", goType, ""), member(v.Short+" flushed", goType, "")
			for _, suffix := range []string{"@flushing", "@flushed"} {
				m.described.Vars = append(m.described.Vars, schema.Var{Name: v.Short + suffix, Process: described.Process, Type: described.Type})
			}
		}
	}
	fmt.Fprintf(&m.steps, "// %s is the state of one node (%s).\ntype %[1]s struct {\nindex int // in its group\ndecoder decoder\n%[3]s}\n\n",
		m.name, cite(m.role.Processes[0].Pos), &fields)
	fmt.Fprintf(&m.values, "// The steps of %s.\nconst (\n%s)\n\n// The variables of %[1]s.\nconst (\n%[3]s)\n\n", m.name, &steps, &bits)
}

// method writes a method of the node.
func (m *machine) method(doc, signature string, write func(w *writer), params ...string) {
	w := m.newWriter(params...)
	write(w)
	fmt.Fprintf(&m.steps, "%sfunc (n *%s) %s %s", doc, m.name, signature, w.body())
}

// implement writes a method of node.Machine.
func (m *machine) implement(signature string, write func(w *writer), params ...string) {
	name, _, _ := strings.Cut(signature, "(")
	m.method("// "+name+" implements node.Machine.\n", signature, write, params...)
}

func (m *machine) generate() {
	var cases strings.Builder
	for _, p := range m.role.Processes {
		for _, step := range p.Steps {
			fmt.Fprintf(&cases, "case %s:\nreturn n.%s(tx)\n", m.stepNames[stepKey{p, step.Label}], m.step(p, step))
		}
	}
	m.implement("Step(tx *node.Tx, step int) bool", func(w *writer) {
		w.line("n.decoder.reset()\nswitch step {\n%s}\nreturn false", &cases)
	})
	m.implement("First(tx *node.Tx, step int, branches uint64) int", m.first, "step", "branches")
	m.implement("Label(process int) int", func(w *writer) {
		for i, p := range m.role.Processes[1:] {
			w.line("if process == %d {\nreturn %s\n}", i+1, m.labels[p])
		}
		w.line("return %s", m.labels[m.role.Processes[0]])
	})
	m.lifecycle()
	m.checkpoints()
	m.status()
	m.schema.Roles = append(m.schema.Roles, m.described)
}

// step writes a step's methods, and gives the name of the first.
func (m *machine) step(p *types.Process, step *types.Step) string {
	described := schema.Step{Process: p.Name, Label: step.Label, Sites: make([]*schema.Type, step.Sites)}
	types.WalkStmts(step.Body, func(s *types.Stmt) {
		if t := siteType(s); t != nil {
			described.Sites[s.Site] = t
		}
	})
	m.described.Steps, m.stepReads = append(m.described.Steps, described), append(m.stepReads, m.readBits(step.Body))
	transaction := func(body []*types.Stmt) func(*writer) {
		return func(w *writer) {
			w.step = stepState{Step: step, process: p}
			w.transaction(body)
		}
	}
	const signature = "(tx *node.Tx) bool"
	name := m.members.fresh("do" + upper(step.Label))
	doc := fmt.Sprintf("// %s is step %s of process %s (%s).\n%s", name, step.Label, p.Name, cite(step.Pos), comment(step.Doc))
	at := slices.IndexFunc(step.Body, func(s *types.Stmt) bool { return s.Kind != types.Let })
	if at < 0 || step.Body[at].Kind != types.Either || len(step.Body[at].Branches) > maxBranches {
		m.method(doc, name+signature, transaction(step.Body))
		m.branchReads = append(m.branchReads, "nil")
		return name
	}
	branches := step.Body[at].Branches
	names, reads := make([]string, len(branches)), "{\n"
	m.method(doc, name+signature, func(w *writer) {
		w.line("switch tx.Branch() {")
		for i, b := range branches {
			if names[i] = b.Name; b.Name == "" {
				names[i] = fmt.Sprint(step.Label, " ", i+1)
			}
			names[i] = m.members.fresh("do" + upper(names[i]))
			w.line("case %d:\nreturn n.%s(tx)", i, names[i])
		}
		w.line("}\nreturn false")
	})
	var bodies [][]*types.Stmt
	for i, b := range branches {
		body := slices.Concat(step.Body[:at], b.Body, step.Body[at+1:])
		bodies = append(bodies, body)
		m.method(fmt.Sprintf("// %s is a branch of step %s (%s).\n", names[i], step.Label, cite(b.Pos)), names[i]+signature, transaction(body))
		reads += fmt.Sprintf("%s, // %s\n", m.readBits(body), names[i])
	}
	m.branchReads = append(m.branchReads, reads+"}")
	m.branched = append(m.branched, branched{m.stepNames[stepKey{p, step.Label}], names, bodies})
	return name
}

// first writes the body of First. Most branches that wake block at once, and
// testing their first guards in one place costs far less than an attempt at each.
func (m *machine) first(w *writer) {
	for _, b := range m.branched {
		w.block("if step == "+b.step, func() {
			for i, body := range b.bodies {
				w.line("// %s", b.names[i])
				w.block(fmt.Sprintf("if branches&(1<<%d) != 0", i), func() { w.ifGuards(w.hoist(body), i) })
			}
		})
	}
	w.line("return %d", maxBranches)
}

// readBits is the node.Vars on which it depends whether statements have an effect.
// Those that they write count, since writing the value that is there is no effect.
func (m *machine) readBits(body []*types.Stmt) string {
	used, flushed := m.reads(operands(body...)...), false
	types.Walk(func(e *types.Expr) { flushed = flushed || e.Op == ir.OpFlushed }, operands(body...)...)
	written := writes(body...)
	var names []string
	for _, v := range m.role.Vars {
		if used[v] || written[v] {
			names = append(names, m.bits[v])
		}
	}
	if flushed {
		names = append(names, "node.Flushed")
	} else if names == nil {
		return "0"
	}
	return strings.Join(names, " | ")
}
