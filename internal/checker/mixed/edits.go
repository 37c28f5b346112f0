package mixed

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// A limit can come, go or change although no named constant does: as a literal, in a LET, in a field of a constant,
// or by another comparison. This file finds those edits, so that they need evidence as a changed constant does.

// edit is a deployed site of the old version and what the new one has in its place.
// A comparison or a modulus with a limit is an edit too if only one version has it.
type edit struct {
	sites pair[*site]
	probe int64 // the first of its probes
	// isNovel says that the other version has not even the same comparison with other limits.
	isNovel bool
	// test says which of its tests a call is asked for, if only one version has the call.
	test int
}

// The probes of an edit, by their distance from its first.
const (
	differs       = 0 // the versions' expressions have different values
	fails         = 1 // the old comparison is false, and with 1 added the new one
	holds         = 3 // the same for true
	probesPerEdit = 5
)

// unmatched keeps the sites whose key their own version has more often than the other.
func unmatched(sites pair[[]site], key func(site) string) (kept pair[[]site]) {
	counts := pair[map[string]int]{{}, {}}
	for side := range sites {
		for _, s := range sites[side] {
			counts[side][key(s)]++
		}
	}
	for side := range sites {
		kept[side] = slices.DeleteFunc(slices.Clone(sites[side]), func(s site) bool {
			return counts[side][key(s)] <= counts[1-side][key(s)]
		})
	}
	return kept
}

// editsBetween pairs the sites that have gone with those that have come.
func editsBetween(deployed pair[*nodeCode]) (edits []edit) {
	add := func(ed edit) {
		ed.probe = int64(firstProbe + probesPerEdit*len(edits))
		edits = append(edits, ed)
	}
	hasLimit := func(side int, s site) bool { return slices.ContainsFunc(deployed[side].numbersOf(s.expr), isLimit) }
	meant := func(s site) string { return fmt.Sprint(s.text, s.limits) }
	written := func(s site) string {
		names := meant(s)
		for _, arg := range s.expr.Args {
			names += " " + head(arg)
		}
		return names
	}
	all := pair[[]site]{deployed[0].sites(), deployed[1].sites()}
	changed := unmatched(unmatched(all, written), meant)
	paired := map[*ir.Expr]bool{}
	for _, old := range changed[0] {
		for _, now := range changed[1] {
			if old.shape == now.shape && old.text != now.text && (hasLimit(0, old) || hasLimit(1, now)) {
				add(edit{sites: pair[*site]{&old, &now}})
				paired[old.expr], paired[now.expr] = true, true
			}
		}
	}
	for side, sites := range changed {
		for _, s := range sites {
			if paired[s.expr] || deployed[side].asserted[s.expr] {
				continue
			}
			var alone pair[*site]
			alone[side] = &s
			isNovel := !slices.ContainsFunc(changed[1-side], func(o site) bool { return o.text == s.text })
			if s.limits != nil {
				add(edit{sites: alone, isNovel: isNovel})
			}
			for i, test := range deployed[side].testsOf(s.expr) {
				var at pair[*site]
				at[side] = &site{expr: s.expr, limits: deployed[side].limitsIn(map[*ir.Expr]bool{}, test.Args...)}
				add(edit{sites: at, isNovel: isNovel, test: i})
			}
		}
	}
	// A limit that stays is new to a condition that has changed around it.
	for _, s := range unmatched(all, func(s site) string { return meant(s) + s.context })[1] {
		isChanged := slices.ContainsFunc(changed[1], func(o site) bool { return o.expr == s.expr })
		if s.limits != nil && !isChanged && !deployed[1].asserted[s.expr] {
			add(edit{sites: pair[*site]{nil, &s}, isNovel: true})
		}
	}
	return edits
}

// variantsOfEdits gives, for each edited site of two models, what its value is to be compared with.
// scaled has a probe of each novel limit that the configuration has brought down to the model's size. Such a limit
// is a part of the model like any other new code, and needs no more evidence.
func variantsOfEdits(edits []edit, models pair[*nodeCode]) (variants map[*ir.Expr][]variant, scaled []int) {
	variants = map[*ir.Expr][]variant{}
	for _, ed := range edits {
		var found pair[[]*ir.Expr]
		for side, s := range ed.sites {
			ir.Reach(func(e *ir.Expr) {
				if s != nil && e.Pos == s.expr.Pos && e.Op == s.expr.Op && len(e.Args) == len(s.expr.Args) {
					found[side] = append(found[side], e)
				}
			}, models[side].steps...)
		}
		for side := range found {
			for _, own := range found[side] {
				variants[own] = append(variants[own], ed.variants(models, side, own, found[1-side])...)
				modelled := models[side].limitsIn(map[*ir.Expr]bool{}, own.Args...)
				if ed.isNovel && isScaled(modelled, ed.sites[side].limits) {
					scaled = append(scaled, int(ed.probe+differs))
				}
			}
		}
	}
	return variants, scaled
}

func isScaled(modelled, deployed []int64) bool {
	return !slices.ContainsFunc(deployed, func(limit int64) bool { return slices.Contains(modelled, limit) })
}

// variants gives those of own, which is one side of the edit in a model. others is the other side in its model.
func (ed edit) variants(models pair[*nodeCode], side int, own *ir.Expr, others []*ir.Expr) []variant {
	first := ed.probe + int64(side)
	outcomes := []variant{
		{expr: eval.Literal(value.True), probe: first + fails},
		{expr: eval.Literal(value.False), probe: first + holds},
	}
	if ed.sites[1-side] == nil && own.Op == ir.OpCall {
		return ed.outcomesAt(models[side], side, own)
	} else if ed.sites[1-side] == nil && own.Op == ir.OpMod {
		return []variant{{expr: own.Args[0], probe: ed.probe + differs}}
	} else if ed.sites[1-side] == nil {
		return outcomes
	}
	code, otherCode := models[side], models[1-side]
	operands := code.operands(own)
	for _, other := range others {
		fits := true
		twin := otherCode.formula(other, func(e *ir.Expr) *ir.Expr {
			operand := operands[otherCode.text(e)]
			fits = fits && operand != nil
			return operand
		})
		if !fits {
			continue
		}
		twin.Def, twin.Bound = own.Def, own.Bound
		// If a search passes the deployed limit and the versions never differ, they say the same in other words.
		isDeployed := code.text(own) == ed.sites[side].text && otherCode.text(other) == ed.sites[1-side].text
		if !isDeployed || !hasOneLimit(own) || !hasOneLimit(twin) {
			return []variant{{expr: twin, probe: ed.probe + differs}}
		} else if own.Op != twin.Op {
			return outcomes // a comparison differs at once from its opposite
		}
		return append(outcomes, variant{expr: twin, probe: ed.probe + differs})
	}
	return nil
}

func hasOneLimit(e *ir.Expr) bool {
	return slices.Contains(comparisons, e.Op) && e.Op != ir.OpIn && e.Op != ir.OpNotIn && !ir.ReachesOp(e, ir.OpMod)
}

// isJudged reports whether the searches have come to the edit's limit.
func (ed edit) isJudged(hit map[int64]bool) bool {
	isPassed := func(side int64) bool { return hit[ed.probe+side+fails] && hit[ed.probe+side+holds] }
	return hit[ed.probe+differs] || isPassed(0) || isPassed(1)
}

// String says where the edit is.
func (ed edit) String() string {
	var places []string
	for side, s := range ed.sites {
		if s != nil {
			pos := s.expr.Pos
			places = append(places, fmt.Sprintf("the %s %s:%d", sideNames[side], filepath.Base(pos.File), pos.Line))
		}
	}
	return strings.Join(places, " and ")
}
