// Package sequential judges what a design's clients saw against a sequential specification
// in TLA+. The evaluator runs the specification, and search.go looks for an order.
package sequential

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/checker/coverage"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/internal/ops/workload"
	"instep/runtime/schema"
)

// unnamed is the Name of a specification whose Apply is a LAMBDA.
const unnamed = "the specification"

// A module that defines both of these needs no settings for its specification.
const usualInit, usualApply = "FirstState", "Specified"

// Specification is what one correct server would answer on one port.
type Specification struct {
	// Name is that of its Apply.
	Name string

	schema *schema.Schema
	port   workload.Port
	// mentioned has, by the name of a field, the words that the nodes compare it with.
	mentioned map[string][]string
	nth       int // among the ports for clients
	// The operators are formulas over three variables, which stand for their arguments. Those after apply may be nil.
	arguments                           []*ir.Var
	apply, whole, key, refused, unknown *ir.Expr
	arrivals, unjudgeable               *ir.Expr
	bySlot, ordered                     bool
	program                             *eval.Program
	init                                value.Value
	arms                                coverage.Arms // of apply and whole
	traced                              *ir.Expr      // is apply, with a probe for each outcome of each of its tests
	tests                               []*ir.Expr    // by half the number of a probe
	surveyed                            Kinds         // has the probes of requests that were drawn and not sent
	constants                           []*ir.Expr    // in apply
}

// Port gives the place, among the ports for clients, of the one that is judged.
func (s *Specification) Port() int { return s.nth }

// Branches lists the arms of IF and CASE in `apply` and `whole`, and whether any search has taken each.
func (s *Specification) Branches() ([]coverage.Branch, error) {
	return s.arms.Branches(s.program.Design, s.program.Hit())
}

// Load reads the specification that the settings name, or else the one that the module defines under the usual names,
// or else the one that the model gives to its monitor. It gives nil if there is none.
// production says how the design is lowered.
func Load(p *project.Project, production lower.Options, s *schema.Schema, ports []workload.Port) (*Specification, error) {
	named := cmp.Or(p.Specification, new(project.Specification))
	if named.None && named.Apply == "" {
		return nil, nil
	}
	constants := map[string]string{}
	if named.Module == "" {
		maps.Copy(constants, production.Constants)
	} else {
		production = p.Source(p.Path(named.Module), "", production.Lib)
		maps.Copy(constants, p.MachineConstants())
	}
	maps.Copy(constants, named.Constants)
	production.Constants = constants
	loaded, err := lower.Open(production)
	if err != nil {
		return nil, err
	}
	if p.Specification == nil && len(ports) > 0 &&
		defines(loaded.Design, usualInit) && defines(loaded.Design, usualApply) {
		named = &project.Specification{Init: usualInit, Apply: usualApply}
	}
	spec := &Specification{Name: named.Apply,
		arguments: []*ir.Var{{Name: "first", Index: 0}, {Name: "second", Index: 1}, {Name: "third", Index: 2}}}
	if strings.Contains(named.Apply, "LAMBDA") {
		spec.Name = unnamed
	}
	spec.nth = slices.IndexFunc(ports, func(port workload.Port) bool { return named.Port == "" || port.Name == named.Port })
	var init *ir.Expr
	if p.Specification == nil && named.Apply == "" {
		if len(ports) != 1 || ports[0].TakesCommands() {
			return nil, nil
		}
		init = spec.fromMonitor(loaded)
		if init == nil {
			return nil, nil
		}
	} else {
		init, err = spec.fromSettings(loaded, p.Dir, named, spec.nth >= 0 && ports[spec.nth].TakesCommands())
		if err != nil {
			return nil, err
		}
	}
	spec.schema = new(*s) // Survey adds to its symbols
	spec.port = ports[spec.nth]
	spec.bySlot = named.BySlot
	spec.ordered = *cmp.Or(named.Ordered, new(spec.port.TakesCommands()))
	design := &ir.Design{Name: loaded.Design.Name, Sources: loaded.Design.Sources, Vars: spec.arguments,
		Defs: loaded.Design.Defs}
	spec.probeTests(design)
	spec.apply = spec.arms.Probe(design, spec.apply)
	spec.whole = spec.arms.Probe(design, spec.whole)
	spec.program = eval.New(design)
	spec.init, err = spec.program.Machine().Formula(eval.Term{Expr: init}).Value(nil, nil)
	if err != nil {
		return nil, err
	}
	return spec, nil
}

func defines(d *ir.Design, name string) bool {
	return slices.ContainsFunc(d.Defs, func(def *ir.Def) bool { return def.Name == name })
}

// fromSettings lowers the operators that the settings name, and gives the first state.
func (s *Specification) fromSettings(
	loaded *lower.Loaded, dir string, named *project.Specification, commands bool,
) (init *ir.Expr, err error) {
	file := diag.Pos{File: filepath.Join(dir, project.FileName)}
	if named.Init == "" || named.Apply == "" || named.None {
		return nil, diag.Errorf(file, "a specification needs both `init` and `apply`, or else only `none = true`")
	} else if s.nth < 0 {
		return nil, diag.Errorf(file, "the specification is for %s, but the design has no such port for clients", cmp.Or(named.Port, "a port"))
	} else if named.BySlot && (named.Key != "" || !commands) {
		return nil, diag.Errorf(file, "`by_slot` is for a port with declared commands, and takes the place of `key`")
	} else if named.Arrivals != "" && !named.BySlot {
		return nil, diag.Errorf(file, "`arrivals` needs `by_slot`")
	}
	arity := 2
	if named.Timed {
		arity++
	}
	for _, setting := range []struct {
		name, text string
		arity      int
		into       **ir.Expr
	}{
		{"init", named.Init, 0, &init},
		{"apply", named.Apply, arity, &s.apply},
		{"whole", named.Whole, arity, &s.whole},
		{"arrivals", named.Arrivals, 2, &s.arrivals},
		{"unjudgeable", named.Unjudgeable, 1, &s.unjudgeable},
		{"key", named.Key, 1, &s.key},
		{"refused", named.Refused, 1, &s.refused},
		{"unknown", named.Unknown, 1, &s.unknown},
	} {
		if setting.text == "" {
			continue
		}
		*setting.into, err = s.operator(loaded, "specification."+setting.name, setting.text, setting.arity)
		if err != nil {
			return nil, err
		} else if missing := s.missing(*setting.into); missing != "" {
			return nil, diag.Errorf(file, "specification.%s uses `%s`, which is a variable or a constant without a value", setting.name, missing).
				Notef(diag.Pos{}, "a specification has only its arguments, and the constants under [constants]")
		}
	}
	return init, nil
}

// operator lowers a name or a LAMBDA, applied to the first arity of the arguments.
func (s *Specification) operator(loaded *lower.Loaded, origin, text string, arity int) (*ir.Expr, error) {
	if arity == 0 {
		return loaded.Expr(origin, text)
	}
	names := strings.Join([]string{"first__", "second__", "third__"}[:arity], ", ")
	holes := strings.Join([]string{"_", "_", "_"}[:arity], ", ")
	e, err := loaded.Expr(origin, fmt.Sprintf("\\A %s \\in {} : LET Call__(F__(%s)) == F__(%[1]s) IN Call__(\n%[3]s)", names, holes, text))
	if err != nil {
		return nil, err
	}
	ir.Walk(e.Args[0], func(use *ir.Expr) bool {
		for i, binder := range e.Binders {
			if use.Op == ir.OpBound && use.Bound == binder.Names[0] {
				*use = ir.Expr{Op: ir.OpVar, Pos: use.Pos, Var: s.arguments[i]}
			}
		}
		return true
	})
	return e.Args[0], nil
}

// missing names something that e needs and a specification lacks, if there is such a thing.
func (s *Specification) missing(e *ir.Expr) (name string) {
	ir.Reach(func(e *ir.Expr) {
		if e.Var != nil && !slices.Contains(s.arguments, e.Var) {
			name = e.Var.Short
		} else if e.Op == ir.OpCall && e.Def.Body == nil {
			name = e.Def.Name
		}
	}, e)
	return name
}
