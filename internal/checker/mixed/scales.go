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
}

// scale says which values a model has for the exposed constants.
type scale uint8

const (
	asConfigured scale = iota
	asDeployed
	// asNear has 2 for a far number that is configured as 0 or 1. What the far one does may show only after a long run.
	asNear
)

func scalesBetween(deployed pair[*nodeCode], units pair[map[unitName]*unit], changed map[string]bool) *scales {
	s := &scales{deployed: deployed}
	for side, code := range deployed {
		exposed := map[*unit]bool{} // the edited units, and those that they name
		for name, u := range units[side] {
			if other := units[1-side][name]; !u.isSameAs(other) {
				exposed[u] = true
				maps.Copy(exposed, u.uses)
			} else if side == 0 && len(u.operands) == len(other.operands) {
				s.noteEquals(u.operands, other.operands)
			}
		}
		for _, u := range units[side] {
			for _, o := range u.operands {
				if o.Op == ir.OpCall && !o.isCompared && (exposed[u] || changed[originalName(o.Def)]) {
					s.exposed = append(s.exposed, code.constantsIn(o.Expr)...)
				}
			}
		}
	}
	return s
}

func (s *scales) noteEquals(olds, news []operand) {
	for i, old := range olds {
		if now := news[i]; old.value == now.value && (old.Op != now.Op || old.Op == ir.OpCall && originalName(old.Def) != originalName(now.Def)) {
			s.equals = append(s.equals, pair[*ir.Expr]{old.Expr, now.Expr})
		}
	}
}

// counterpart is this model's meaning for a literal or a constant of the deployed version, or nil.
func (n *nodeCode) counterpart(e *ir.Expr) *ir.Expr {
	if e.Op != ir.OpCall {
		return e
	} else if d := n.constant(originalName(e.Def)); d != nil {
		return d.Body
	}
	return nil
}

// constantsIn names those that e is made from, but for those that follow from the nodes or the levels.
// Nor does it name inMixedModel, which says at any scale which model this is.
func (n *nodeCode) constantsIn(e *ir.Expr) (names []string) {
	isCount := func(e *ir.Expr) bool {
		_, ok := n.counts[e.Def]
		return ok
	}
	ir.Reach(func(e *ir.Expr) {
		if slices.Contains(n.constants, e.Def) && !ir.Reaches(e, isCount) && originalName(e.Def) != inMixedModel {
			names = append(names, originalName(e.Def))
		}
	}, e)
	return names
}

// equalise makes the models agree where the deployed versions do. It lists the deployed values that each has got.
func (s *scales) equalise(models pair[*nodeCode]) (altered pair[[]string]) {
	for _, d := range models[0].constants {
		c := change{names: pair[string]{originalName(d), originalName(d)}}
		deployed, isShared := c.valuesIn(s.deployed)
		values, found := c.valuesIn(models)
		isSame := isShared && !c.opaque && alike(deployed[0], deployed[1])
		if isSame && found && values[1].IsInt() && !alike(values[0], values[1]) {
			models[0].replace(originalName(d), values[1])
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
			own := s.deployed[side].constant(originalName(d))
			if own == nil || !slices.Contains(names, originalName(d)) {
				continue
			}
			deployed, known := s.deployed[side].evaluate(own.Body)
			switch v, _ := model.evaluate(d.Body); {
			case !known || alike(v, deployed):
			case to == asDeployed:
				all = append(all, setting{side, originalName(d), deployed})
			case to == asNear && v.IsInt() && deployed.IsInt() && max(v.Int(), -v.Int()) <= 1:
				all = append(all, setting{side, originalName(d), value.Int(min(max(deployed.Int(), -2), 2))})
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
