package gogen

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/types"
	"instep/runtime/schema"
)

// lifecycle writes what starts, restarts and flushes a node.
func (m *machine) lifecycle() {
	initialise := func(w *writer, all bool) {
		w.line("defer positions.Locate()")
		for _, p := range m.role.Processes {
			w.line("%s = %s", m.labels[p], m.stepNames[stepKey{p, p.Steps[0].Label}])
		}
		for _, v := range m.role.Vars {
			if all || !v.Durable && !v.Lazy {
				w.mark(v.Pos)
				w.line("%s = %s", m.fields[v], w.keep(v.Init))
			}
		}
		w.line("n.FlushBegun()\nn.FlushDone()")
	}
	m.begin = m.members.fresh("begin")
	m.method("// "+m.begin+" gives every variable its initial value.\n", m.begin+"()", func(w *writer) { initialise(w, true) })
	m.implement("Restart()", func(w *writer) { initialise(w, false) })
	copyAll := func(to, from map[*types.Var]string) func(*writer) {
		return func(w *writer) {
			for _, v := range m.role.Vars {
				if v.Flushed {
					w.line("%s = %s", to[v], w.share(from[v], v.Type, w.edited))
				}
			}
		}
	}
	m.implement("FlushBegun()", copyAll(m.flushing, m.fields))
	m.implement("FlushDone()", copyAll(m.flushed, m.flushing))
	m.implement("Durable() (sum uint64)", func(w *writer) {
		for _, v := range m.role.Vars {
			if v.Durable || v.Lazy {
				w.line("sum += digest.Entry(%s, %s)", w.hash(v.Short), w.digest(m.fields[v], v.Type))
			}
		}
		w.line("return sum")
	}, "sum")
}

// eachPlace visits the variables and their flushed copies, in the order of a checkpoint.
func (m *machine) eachPlace(visit func(place string, t *types.Type)) {
	for _, v := range m.role.Vars {
		if visit(m.fields[v], v.Type); v.Flushed {
			visit(m.flushing[v], v.Type)
			visit(m.flushed[v], v.Type)
		}
	}
}

func (m *machine) checkpoints() {
	// The label of each process, by step.
	labels := func(w *writer, p *types.Process, write func(step, symbol string)) {
		write("node.Done", w.symbol("Done", false))
		for _, step := range p.Steps {
			write(m.stepNames[stepKey{p, step.Label}], w.symbol(step.Label, false))
		}
	}
	encode := m.members.fresh("encode")
	m.implement("Snapshot() func(*node.Encoder)", func(w *writer) {
		w.line("frozen := *n")
		m.eachPlace(func(place string, t *types.Type) {
			if t.IsTable() && w.edited(t) {
				w.line("frozen%s = %s", place[1:], call(place, "Borrow"))
			} else {
				w.shareInPlace("frozen"+place[1:], t, w.edited)
			}
		})
		w.line("return frozen.%s", encode)
	}, "frozen")
	m.method("", encode+"(e *node.Encoder)", func(w *writer) {
		for _, p := range m.role.Processes {
			w.block("switch "+m.labels[p], func() {
				labels(w, p, func(step, symbol string) {
					w.line("case %s:\ne.Buf = %s", step, w.encode("e.Buf", symbol, types.SymbolType))
				})
			})
		}
		m.eachPlace(func(place string, t *types.Type) {
			if w.stream(place, t); t.IsTable() && w.edited(t) {
				w.line("%s", call(place, "Release"))
			}
		})
	}, "e")
	m.implement("Load(r *wire.Reader)", func(w *writer) {
		w.line("d := &decoder{keep: true}")
		for _, p := range m.role.Processes {
			w.block("switch "+w.decode("r", "*d", types.SymbolType), func() {
				labels(w, p, func(step, symbol string) { w.line("case %s:\n%s = %s", symbol, m.labels[p], step) })
				w.line("default:\nr.Fail()")
			})
		}
		m.eachPlace(func(place string, t *types.Type) { w.line("%s = %s", place, w.decode("r", "*d", t)) })
		w.declared = append(w.declared, "d")
	}, "r", "d")
}

// statusFields are the fields of port.Status, by the names of the variables that give them.
var statusFields = map[string]*types.Type{"role": types.BytesType, "leader": types.IntType, "term": types.IntType, "serving": types.BoolType}

func (m *machine) status() {
	var shown []*types.Var
	for _, v := range m.role.Vars {
		if v.Status && !slices.ContainsFunc(shown, func(u *types.Var) bool { return u.Short == v.Short }) {
			shown = append(shown, v)
		}
	}
	m.implement("Status() (status port.Status)", func(w *writer) {
		for _, v := range shown {
			if t := statusFields[v.Short]; t != nil && types.Join(v.Type, t).Layout() == t.Layout() {
				w.line("status.%s = %s", upper(v.Short), w.convert(m.fields[v], v.Type, t))
			}
		}
		w.line("return status")
	}, "status")
	m.implement("Report() map[string]any", func(w *writer) {
		var items strings.Builder
		for _, v := range shown {
			fmt.Fprintf(&items, "%q: %s,\n", v.Short, call(w.convert(m.fields[v], v.Type, types.BoxedType), "Report"))
		}
		w.line("return map[string]any{\n%s}", &items)
	})
}

// design writes the node.Design, and lists the nodes in the schema.
func (g *generator) design(machines []*machine) string {
	var settings, roles, nodes strings.Builder
	for _, r := range g.Resources {
		settings.WriteString(strings.Repeat(g.resources[r].settings+", // "+r.Var.Short+"\n", g.resources[r].count))
	}
	for i, m := range machines {
		fmt.Fprintf(&roles, "{ // %s\nProcesses: %d,\nReads: []node.Vars{\n%s,\n},\nBranches: [][]node.Vars{\n%s,\n},\n},\n",
			m.name, len(m.role.Processes), strings.Join(m.stepReads, ",\n"), strings.Join(m.branchReads, ",\n"))
		for _, ids := range m.role.Nodes {
			described := schema.Node{Name: ids[0].Text(), Role: i}
			fmt.Fprintf(&nodes, "case %d:\nn := &%s{index: i", len(g.schema.Nodes), m.name)
			for j, p := range m.role.Processes {
				described.IDs = append(described.IDs, ids[j].Text())
				fmt.Fprintf(&nodes, ", %s: %s", m.selves[p][2:], g.newWriter().literal(ids[j], p.ID))
			}
			fmt.Fprintf(&nodes, "}\nn.%s()\nreturn n\n", m.begin)
			g.schema.Nodes = append(g.schema.Nodes, described)
		}
	}
	return fmt.Sprintf(`// Design is the compiled design.
var Design = &node.Design{
Schema: description,
New: newNode,
Explain: positions.Explain,
Coarse: %t,
Settings: []node.Settings{
%s},
Roles: []node.Role{
%s},
}

func newNode(i int) node.Machine {
switch i {
%s}
return nil
}

//go:embed schema.json
var schemaJSON []byte

var description = func() (s *schema.Schema) {
if err := json.Unmarshal(schemaJSON, &s); err != nil {
panic(err)
}
return s
}()
`, g.options.Coarse, &settings, &roles, &nodes)
}
