package conform

import (
	"fmt"
	"slices"
	"strings"
)

// process is an archetype that is being drawn, and its instances. Their ids follow base.
type process struct {
	*drawing
	role *role
	name string
	base int

	params    []param
	variables []variable
	start     []string // the statements of its first step
	actions   []string // the branches of its loop
	labels    int
}

type param struct {
	name, global, macro string
	indexed             bool
}

type variable struct {
	name, mark string
	initial    int
}

// ids is the set of p's ids. The constant N is the size of the first role, and any other has one node.
func (p *process) ids() string {
	if p.role == p.roles[0] {
		return fmt.Sprintf("(%d..%d + N)", p.base+1, p.base)
	}
	return fmt.Sprintf("{%d}", p.base+1)
}

// first is the id of the first process of p's node.
func (p *process) first() string {
	if offset := p.base - p.role.processes[0].base; offset > 0 {
		return fmt.Sprint("self - ", offset)
	}
	return "self"
}

// view gives the parameter through which p uses a global with a macro, or with none.
func (p *process) view(global, macro string, indexed bool) string {
	view := param{name: "r" + global + macro, global: global, macro: macro, indexed: indexed}
	if !slices.Contains(p.params, view) {
		p.params = append(p.params, view)
	}
	if body := ownMacros[macro]; body != "" && !p.declared[macro] {
		p.declared[macro] = true
		p.macros = append(p.macros, fmt.Sprintf("mapping macro %s { %s }", macro, body))
	}
	if macro != "" {
		p.uses(macro)
	}
	return view.name
}

// mark draws whether a piece of p's state survives restarts.
func (p *process) mark() string {
	switch {
	case p.role.disk && p.oneIn(3):
		p.uses("durable")
		return "@durable"
	case p.role.disk && p.splits && p.oneIn(6):
		p.uses("lazy")
		return "@lazy"
	}
	return ""
}

// variable gives the name of one of p's variables, and declares it on first use.
func (p *process) variable(name string) string {
	name += p.name
	if !slices.ContainsFunc(p.variables, func(v variable) bool { return v.name == name }) {
		p.variables = append(p.variables, variable{name: name, mark: p.mark()})
	}
	return name
}

// atStart makes p's first step, which follows each restart, store a value.
func (p *process) atStart(name, value string) {
	if statement := p.variable(name) + " := " + value + ";"; !slices.Contains(p.start, statement) {
		p.start = append(p.start, statement)
	}
}

func (p *process) label() string {
	p.labels++
	return fmt.Sprint("at", p.name, p.labels)
}

func (p *process) writeArchetype(b *strings.Builder) {
	var params []string
	for _, view := range p.params {
		params = append(params, "ref "+view.name+view.suffix())
	}
	fmt.Fprintf(b, "    archetype Type%s(%s)\n    variables\n", p.name, strings.Join(params, ", "))
	for _, v := range p.variables {
		fmt.Fprintf(b, "        %s = %d; \\* @status %s\n", v.name, v.initial, v.mark)
	}
	fmt.Fprintf(b, "    {\n    start%s: %s\n    loop%[1]s: while (TRUE) {\n", p.name, strings.Join(p.start, " "))
	branches := "        either {\n            " + strings.Join(p.actions, "\n        } or {\n            ") + "\n        };\n"
	switch p.IntN(8) {
	case 0:
		p.uses("idle loop")
		branches = strings.TrimSuffix(branches, ";\n") + " or { skip; };\n    " + p.label() + ": skip;\n"
	case 1:
		p.uses("idle loop")
		branches = "        either { skip; } or { either { skip; } or {\n" + branches + "        }; };\n    " + p.label() + ": skip;\n"
	}
	fmt.Fprintf(b, "%s    } }\n", branches)
}

func (p *process) writeInstance(b *strings.Builder) {
	var args, mappings []string
	for i, view := range p.params {
		args = append(args, "ref "+view.global+view.suffix())
		if view.macro != "" {
			mappings = append(mappings, fmt.Sprintf("\n        mapping @%d%s via %s", i+1, view.suffix(), view.macro))
		}
	}
	// Under fairness a restart cuts every lane of a lossy link anywhere, which is too many ways to list.
	if p.calm || !slices.ContainsFunc(p.links, func(l *link) bool { return !l.reliable && !l.own }) {
		b.WriteString("    fair")
	}
	fmt.Fprintf(b, "    process (%s \\in %s) == instance Type%[1]s(%[3]s)%s;\n", p.name, p.ids(), strings.Join(args, ", "), strings.Join(mappings, ""))
}

func (v param) suffix() string {
	if v.indexed {
		return "[_]"
	}
	return ""
}
