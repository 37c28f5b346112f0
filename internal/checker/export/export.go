// Package export writes a lowered design as one plain TLA+ module and a .cfg
// file, on which TLC finds the same states as the model checker.
//
// Lowering has already expanded instances and applied the configuration, so
// the module has no parameters other than its model values. Definitions are
// written on first use, which puts each after those it needs.
package export

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/std"
)

// tlcModules are the standard modules that TLC brings itself.
var tlcModules = []string{"Naturals", "Integers", "Sequences", "FiniteSets", "TLC"}

// exactModule defines exactOps.
//
//go:embed InstepExact.tla
var exactModule string

// Name is the name of the module that Write makes for d.
func Name(d *ir.Design) string { return d.Name + "_tlc" }

// Write puts the module, its .cfg file and the standard modules that it needs in dir.
// It returns the paths of the files, the module's first.
func Write(d *ir.Design, dir string) ([]string, error) {
	w := newWriter(d)
	module, config := w.design()
	if w.err != nil {
		return nil, w.err
	}
	files := []ir.Source{{Name: Name(d) + ".tla", Text: module}, {Name: Name(d) + ".cfg", Text: config}}
	if w.usesInstep {
		files = withStandard(files, "Instep")
	}
	if w.usesExact {
		files = append(files, ir.Source{Name: "InstepExact.tla", Text: exactModule})
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	var paths []string
	for _, f := range files {
		path := filepath.Join(dir, f.Name)
		if err := os.WriteFile(path, []byte(f.Text), 0o644); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

var extendsLine = regexp.MustCompile(`(?m)^EXTENDS (.*)$`)

// withStandard adds a standard module, and those it extends, to files.
func withStandard(files []ir.Source, name string) []ir.Source {
	text, err := std.Modules.ReadFile(name + ".tla")
	source := ir.Source{Name: name + ".tla", Text: string(text)}
	if err != nil || slices.Contains(tlcModules, name) || slices.Contains(files, source) {
		return files
	}
	files = append(files, source)
	if m := extendsLine.FindStringSubmatch(source.Text); m != nil {
		for other := range strings.SplitSeq(m[1], ",") {
			files = withStandard(files, strings.TrimSpace(other))
		}
	}
	return files
}

// writer holds what has been written and named so far.
type writer struct {
	d   *ir.Design
	out strings.Builder // finished definitions
	err error
	names
	vars        []string
	defs        map[*ir.Def]*topDef
	steps       map[*ir.Step]string
	modelValues map[string]string
	constants   []string // the keys of modelValues, in order of first use
	init, next  string
	usesInstep  bool
	usesExact   bool
}

// topDef is a definition at the top level of the module.
type topDef struct {
	name           string
	done, declared bool
}

func newWriter(d *ir.Design) *writer {
	w := &writer{d: d, names: newNames(), defs: map[*ir.Def]*topDef{}, steps: map[*ir.Step]string{}, modelValues: map[string]string{}}
	for _, v := range d.Vars {
		w.vars = append(w.vars, w.global(v.Name))
	}
	return w
}

func (w *writer) fail(pos diag.Pos, format string, args ...any) string {
	if w.err == nil {
		w.err = diag.Errorf(pos, format, args...)
	}
	return "FALSE"
}

func (w *writer) define(head string, body block) {
	if len(body) == 1 {
		fmt.Fprintf(&w.out, "%s == %s\n\n", head, body[0])
		return
	}
	fmt.Fprintf(&w.out, "%s ==\n%s\n\n", head, strings.Join(body.after("    "), "\n"))
}

// formula gives e a name for the .cfg file to use.
func (w *writer) formula(name string, e *ir.Expr) string {
	text := w.expr(e, nil)
	if e.Op == ir.OpCall && len(e.Args) == 0 {
		return text
	}
	name = w.global(name)
	w.define(name, block{text})
	return name
}

func (w *writer) design() (module, config string) {
	m := &w.d.Model
	var cfg strings.Builder
	for _, a := range w.d.Assumes {
		text := w.expr(a, nil)
		fmt.Fprintf(&w.out, "ASSUME %s\n\n", text)
	}
	if m.Init != nil {
		spec := conjunction(block{w.expr(m.Init, nil)}, block{"[][" + w.formula("Next", m.Next) + "]_" + tuple(w.vars)})
		for _, f := range m.Fairness {
			spec = append(spec, `/\ `+w.expr(f, nil))
		}
		name := w.global("Spec")
		w.define(name, spec)
		fmt.Fprintf(&cfg, "SPECIFICATION %s\n", name)
	}
	list := func(keyword string, formulas ...ir.Named) {
		for _, f := range formulas {
			if f.Expr != nil {
				fmt.Fprintf(&cfg, "%s %s\n", keyword, w.formula(f.Name, f.Expr))
			}
		}
	}
	list("INVARIANT", m.Invariants...)
	list("PROPERTY", m.Properties...)
	list("CONSTRAINT", m.Constraints...)
	list("ACTION_CONSTRAINT", m.ActionConstraints...)
	if len(m.Postconditions) > 0 {
		// TLC takes only one.
		var all []block
		for _, p := range m.Postconditions {
			all = append(all, block{w.expr(p.Expr, nil)})
		}
		name := w.global("Postcondition")
		w.define(name, conjunction(all...))
		fmt.Fprintf(&cfg, "POSTCONDITION %s\n", name)
	}
	if m.Symmetry != nil {
		// TLC drops a symmetry whose definition has as many operands as it has permutations, so this one has none.
		permutations := w.formula("Permuted", m.Symmetry)
		name := w.global("Symmetry")
		w.define(name, block{permutations})
		fmt.Fprintf(&cfg, "SYMMETRY %s\n", name)
	}
	list("VIEW", ir.Named{Name: "View", Expr: m.View})
	if !m.CheckDeadlock {
		cfg.WriteString("CHECK_DEADLOCK FALSE\n")
	}

	var head strings.Builder
	fmt.Fprintf(&head, "---- MODULE %s ----\n\\* Written by `instep export` from module %s.\n", Name(w.d), w.d.Name)
	fmt.Fprintf(&head, "EXTENDS %s\n\n", strings.Join(tlcModules, ", "))
	if w.usesInstep {
		head.WriteString("Std == INSTANCE Instep\n\n")
	}
	if w.usesExact {
		head.WriteString("Exact == INSTANCE InstepExact\n\n")
	}
	for _, c := range w.constants {
		fmt.Fprintf(&head, "CONSTANT %s\n", w.modelValues[c])
		fmt.Fprintf(&cfg, "CONSTANT %s = %s\n", w.modelValues[c], identifier(c))
	}
	if len(w.vars) > 0 {
		fmt.Fprintf(&head, "VARIABLES %s\n\n", strings.Join(w.vars, ", "))
	}
	return head.String() + w.out.String() + "====\n", cfg.String()
}

// initial names the algorithm's initial predicate.
func (w *writer) initial() string {
	if w.init != "" {
		return w.init
	}
	var body block
	for i, v := range w.d.Vars {
		if v.Init == nil {
			continue
		}
		relation := " = "
		if v.InitIn {
			relation = ` \in `
		}
		body = append(body, `/\ `+w.vars[i]+relation+w.expr(v.Init, nil))
	}
	w.init = w.global("Init")
	w.define(w.init, body)
	return w.init
}

// nextState names the algorithm's next-state action.
func (w *writer) nextState() string {
	if w.next != "" {
		return w.next
	}
	var body block
	self := w.bind("self")
	for _, p := range w.d.Processes {
		for _, s := range p.Steps {
			if p.IDs == nil {
				body = append(body, `\/ `+w.step(s))
			} else {
				body = append(body, fmt.Sprintf(`\/ \E %s \in %s : %s(%[1]s)`, self, w.expr(p.IDs, nil), w.step(s)))
			}
		}
	}
	if w.d.PC != nil {
		pc := w.vars[w.d.PC.Index]
		done := pc + ` = "Done"`
		if w.d.PC.PerSelf {
			ids := "DOMAIN " + pc
			for _, p := range w.d.Processes {
				if p.Added {
					ids = fmt.Sprintf(`(%s) \ %s`, ids, w.expr(p.IDs, nil))
				}
			}
			done = fmt.Sprintf(`\A %s \in %s : %s[%[1]s] = "Done"`, self, ids, pc)
		}
		body = append(body, fmt.Sprintf(`\/ (%s) /\ UNCHANGED %s`, done, tuple(w.vars)))
	}
	w.release(self)
	w.next = w.global("Next")
	w.define(w.next, body)
	return w.next
}
