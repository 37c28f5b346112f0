package mixed

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// A configuration's value for a constant can hide a change, as a fee of 0 hides that it is charged. It can also make
// one up, if the other version has a literal in the constant's place. This file gives models the deployed values there.

// scales is where the configured values of constants matter to a change.
type scales struct {
	deployed pair[*nodeCode]
	// equals are constant expressions that have one place and one deployed value in the two versions.
	equals []pair[*ir.Expr]
	// exposed are the constants that are computed with, if they or that code change. A mere limit is none.
	exposed []string
	// unseen are the operators whose calls differ, until a model with enough nodes has had them as they are deployed.
	unseen  map[string]bool
	isShown bool // a model with enough nodes has had their deployed values, and passed
}

// scale says which values a model has for the exposed constants.
type scale uint8

const (
	asConfigured scale = iota
	asDeployed
	// asNear has 2 for a far number that is configured as 0 or 1. What the far one does may show only after a long run.
	asNear
)

// operand is a constant in the code.
type operand struct {
	*term
	of *term
	// place is the same in both versions if what it is an operand of is, and whole if all of that value or guard is.
	place, whole uint64
}

func scalesBetween(versions pair[*unfolding]) *scales {
	s := &scales{deployed: pair[*nodeCode]{versions[0].code, versions[1].code}}
	s.unseen = map[string]bool{}
	for side, u := range versions {
		for name, digest := range u.calls {
			if digest != versions[1-side].calls[name] {
				s.unseen[name] = true
			}
		}
	}
	operands := pair[[]operand]{versions[0].operands(), versions[1].operands()}
	old := map[uint64]*ir.Expr{}
	surplus := map[uint64]int{}
	equals := map[pair[*ir.Expr]]bool{}
	for _, o := range operands[0] {
		old[o.place] = o.expr
		surplus[o.whole]--
	}
	for _, o := range operands[1] {
		surplus[o.whole]++
		if e := old[o.place]; e != nil && !o.isAltered && textOf(e) != textOf(o.expr) {
			equals[pair[*ir.Expr]{e, o.expr}] = true
		}
	}
	s.equals = slices.Collect(maps.Keys(equals))
	for side := range operands {
		for _, o := range operands[side] {
			isCompared := o.of.jump != nil && o.of.op != ir.OpDiv && o.of.op != ir.OpMod && o.of.op != ir.OpApply
			if (surplus[o.whole] != 0 || o.isAltered) && !isCompared {
				s.exposed = append(s.exposed, s.deployed[side].constantsIn(o.expr)...)
			}
		}
	}
	s.exposed = slices.Compact(slices.Sorted(slices.Values(s.exposed)))
	return s
}

// operands lists the constants of each effect and initial value.
func (u *unfolding) operands() (all []operand) {
	for _, e := range slices.Concat(u.effects, u.initial) {
		for _, whole := range e.terms {
			met := map[*term]bool{}
			var add func(t, of *term)
			add = func(t, of *term) {
				if !t.value.IsNone() && t.expr != nil {
					all = append(all, operand{t, of, hashOf("", of.digest, t.digest), hashOf(e.label, whole.digest)})
				}
				if !met[t] {
					met[t] = true
					for _, arg := range t.args {
						add(arg, t)
					}
				}
			}
			add(whole, newTerm(ir.OpVar, e.label))
		}
	}
	return all
}

// constantsIn names those that e is made from, but for those that follow from the nodes or the levels.
func (n *nodeCode) constantsIn(e *ir.Expr) (names []string) {
	isCount := func(e *ir.Expr) bool {
		_, ok := n.counts[e.Def]
		return ok
	}
	ir.Reach(func(e *ir.Expr) {
		if slices.Contains(n.constants, e.Def) && !ir.Reaches(e, isCount) {
			names = append(names, e.Def.Name)
		}
	}, e)
	return names
}

// equalise makes the models agree where the deployed versions do. It lists the deployed values that each has got.
func (s *scales) equalise(models pair[*nodeCode]) (altered pair[[]string]) {
	for _, d := range models[0].constants {
		c := change{names: pair[string]{d.Name, d.Name}}
		deployed, isShared := c.valuesIn(s.deployed)
		values, found := c.valuesIn(models)
		isSame := isShared && !c.opaque && alike(deployed[0], deployed[1])
		if isSame && found && values[1].IsInt() && !alike(values[0], values[1]) {
			models[0].replace(d.Name, values[1])
		}
	}
	for _, equal := range s.equals {
		old, oldKnown := models[0].evaluate(models[0].counterpart(equal[0]))
		now, nowKnown := models[1].evaluate(models[1].counterpart(equal[1]))
		if oldKnown && nowKnown && !alike(old, now) {
			names := slices.Concat(s.deployed[0].constantsIn(equal[0]), s.deployed[1].constantsIn(equal[1]))
			rescale(models, s.scaledIn(models, names, asDeployed), &altered)
		}
	}
	return altered
}

// setting is a value for a constant of one version's model.
type setting struct {
	side  int
	name  string
	value value.Value
}

// scaledIn gives the settings that bring some constants of the models to a scale.
func (s *scales) scaledIn(models pair[*nodeCode], names []string, to scale) (all []setting) {
	for side, model := range models {
		for _, d := range model.constants {
			own := s.deployed[side].constant(d.Name)
			if own == nil || !slices.Contains(names, d.Name) {
				continue
			}
			deployed, known := s.deployed[side].evaluate(own.Body)
			switch v, _ := model.evaluate(d.Body); {
			case !known || alike(v, deployed):
			case to == asDeployed:
				all = append(all, setting{side, d.Name, deployed})
			case to == asNear && v.IsInt() && deployed.IsInt() && max(v.Int(), -v.Int()) <= 1:
				all = append(all, setting{side, d.Name, value.Int(min(max(deployed.Int(), -2), 2))})
			}
		}
	}
	return all
}

// rescale makes the settings, and adds them to altered.
func rescale(models pair[*nodeCode], settings []setting, altered *pair[[]string]) {
	for _, s := range settings {
		if models[s.side].replace(s.name, s.value) {
			altered[s.side] = append(altered[s.side], fmt.Sprintf("%s = %s", s.name, s.value.Brief(40)))
		}
	}
}
