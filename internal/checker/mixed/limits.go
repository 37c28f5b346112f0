package mixed

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/internal/front/ir"
)

// A search says nothing of what happens beyond a limit that it does not reach. So if the versions differ in a jump,
// or in what depends on it, a search must cross it. Both versions are unfolded into terms (unfold.go), limits are
// followed (flow.go) to their jumps (jumps.go), and the models report on those (watch.go) in which the versions differ.
// This file finds these differences, and says what each needs.

// need is a jump that a search must cross.
type need struct {
	*jump
	side     int
	grade    grade
	id       string // by which a waiver names it
	isWaived bool
	// rivals are the jumps of each version that have its operands or its effects. It may come before or after them.
	rivals pair[[]*jump]

	isModelled, isEvaluated, isScaled, isCrossed bool // in some model
}

// grade says how near to a jump the versions differ.
type grade uint8

const (
	unchanged  grade = iota
	afar             // in an operator that an operand calls, in a condition above it, or in who reads its result
	inUse            // in what is done with its result
	inOperands       // in what it is given, or in what its result is stored in
	inLimits         // the other version has no jump with its limits
)

// limits is the needs of a change.
type limits struct {
	roots pair[*site]
	needs []*need
}

// trait is something about a jump that the other version may have too.
type trait struct {
	grade  grade // that the jump has if the other version lacks the trait
	digest uint64
}

func limitsBetween(versions pair[*unfolding]) *limits {
	l := &limits{roots: pair[*site]{&versions[0].root, &versions[1].root}}
	jumps := pair[[]*jump]{versions[0].findJumps(), versions[1].findJumps()}
	traits := pair[map[trait][]*jump]{versions[0].traits(jumps[0]), versions[1].traits(jumps[1])}
	grades := pair[map[*jump]grade]{gradesOf(traits[0], traits[1]), gradesOf(traits[1], traits[0])}
	for side := range grades {
		for j, g := range grades[side] {
			n := &need{jump: j, side: side, grade: g}
			for i := range jumps {
				for _, other := range jumps[i] {
					if g >= inOperands && j.isRival(other, i != side && grades[i][other] >= inOperands) {
						n.rivals[i] = append(n.rivals[i], other)
					}
				}
			}
			l.needs = append(l.needs, n)
		}
	}
	return l
}

// isRival reports whether it matters which of two jumps comes first. replaced says that j may stand in other's place.
func (j *jump) isRival(other *jump, replaced bool) bool {
	if len(other.effects) == 0 || !j.isAtLimit() || !other.isAtLimit() {
		return false
	}
	for e, guards := range j.effects {
		for f, otherGuards := range other.effects {
			if !j.hasChangedLimit() && guards == otherGuards && (e == f || replaced && e.label == f.label) {
				return true
			}
		}
	}
	return j.form == other.form
}

// gradesOf grades the jumps that have a trait which the other version has less often.
func gradesOf(own, other map[trait][]*jump) map[*jump]grade {
	grades := map[*jump]grade{}
	for t, jumps := range own {
		for _, j := range jumps {
			switch {
			case j.hasChangedLimit():
				grades[j] = inLimits
			case len(other[t]) == 0 || len(other[t]) < len(jumps) && t.grade <= inUse:
				grades[j] = max(grades[j], t.grade)
			}
		}
	}
	// What is done with a jump differs in any case if its operands do. Then its text says how near the difference is.
	for j, g := range grades {
		text := trait{unchanged, j.site.text}
		switch {
		case g == inLimits || other[trait{unchanged, j.key}] != nil:
		case len(other[text]) >= len(own[text]):
			grades[j] = afar
		default:
			grades[j] = inOperands
		}
	}
	maps.DeleteFunc(grades, func(j *jump, g grade) bool { return g == unchanged || g <= inUse && isTwo(j.farthest()) })
	return grades
}

// traits lists the jumps on which some effect depends, by their traits.
func (u *unfolding) traits(jumps []*jump) map[trait][]*jump {
	traits := map[trait][]*jump{}
	isUsed := map[*jump]bool{}
	add := func(j *jump, g grade, parts ...uint64) {
		t := trait{g, hashOf("", append(parts, j.key)...)}
		traits[t] = append(traits[t], j)
		isUsed[j] = true
	}
	for _, e := range u.effects {
		guards := hashOf(e.label, newTerm(ir.OpAnd, "", e.terms[1:]...).digest)
		within := hashOf(e.label) // all that the next term decides
		for i, t := range e.terms {
			if t.isAltered && u.before != nil {
				within++ // it has the same digest in both versions, and yet differs
			}
			uses := t.usesOfJumps()
			for j, use := range uses {
				j.effects[e] = j.effects[e] || i > 0
				add(j, inUse, within, use)
				add(j, afar, guards)
				if i == 0 {
					add(j, inOperands, hashOf(e.label))
				}
			}
			for _, j := range marked(jumps, &u.node(t, part{}).reached[decides]) {
				if _, isDirect := uses[j]; !isDirect {
					add(j, afar, guards, e.terms[0].digest)
				}
			}
			within = hashOf("", within, t.digest)
		}
	}
	for j := range isUsed {
		for _, t := range []trait{{inLimits, j.limitsKey}, {unchanged, j.key}, {unchanged, j.site.text}} {
			traits[t] = append(traits[t], j)
		}
	}
	return traits
}

// usesOfJumps gives the jumps in t, each with a digest of what t does with its result.
// That leaves out the other arms of the conditionals that it is in.
func (t *term) usesOfJumps() map[*jump]uint64 {
	if t.uses != nil {
		return t.uses
	}
	t.uses = map[*jump]uint64{}
	for i, arg := range t.args {
		around := t.digestWithout(i)
		for j, use := range arg.usesOfJumps() {
			t.uses[j] += hashOf("", around, use)
		}
	}
	if t.jump != nil {
		t.uses[t.jump]++
	}
	return t.uses
}

// digestWithout is a digest of what t does with one of its operands.
func (t *term) digestWithout(operand int) uint64 {
	switch isLast := operand+1 == len(t.args); {
	case t.op != ir.OpIf && t.op != ir.OpCase:
		others := slices.Clone(t.args)
		others[operand] = &term{}
		return newTerm(t.op, fmt.Sprint(t.names), others...).digest
	case operand%2 == 1 || isLast && t.op == ir.OpIf:
		return hashOf("arm", t.args[(operand-1)/2*2].digest, uint64(operand%2))
	case isLast:
		return hashOf("other")
	}
	return t.digest
}

// record notes what the search of one configuration has shown. A new limit needs a model that has enough nodes.
func (l *limits) record(sightings []*sighting, hasEnoughNodes bool) {
	for _, s := range sightings {
		n := s.need
		if !hasEnoughNodes && n.grade == inLimits {
			continue
		}
		n.isModelled = n.isModelled || s.isWatched
		n.isEvaluated = n.isEvaluated || s.isEvaluated.Load()
		n.isScaled = n.isScaled || s.hasOtherLimits
		n.isCrossed = n.isCrossed || slices.ContainsFunc(sightings, func(other *sighting) bool {
			if other.key != n.key {
				return false
			}
			// Sets may agree at one's farthest member, so each version's must be crossed as it is deployed.
			if n.hasChangedSet() {
				return other.side == n.side && !other.hasOtherLimits && other.crosses()
			}
			// One expansion of a macro stands for the others.
			isAlike := n.grade < inOperands || n.hasChangedLimit() || other.side == n.side && other.String() == n.String()
			return isAlike && (other.crosses() || n.hasChangedLimit() && (other.passesLimitOf(s) || s.passesLimitOf(other)))
		})
	}
}

// isAsserted reports whether the jump is in an assertion, or in a condition above one.
func (j *jump) isAsserted() bool {
	for e := range j.effects {
		if strings.HasPrefix(e.label, asserts) {
			return true
		}
	}
	return false
}

// isJudged reports whether the searches have shown enough of the jump.
func (n *need) isJudged() bool {
	isDead := n.isModelled && !n.isEvaluated
	switch {
	case n.isCrossed || n.isWaived:
		return true
	case n.grade == inLimits:
		return isDead && n.isScaled && !n.hasChangedLimit()
	case n.grade == inOperands:
		return isDead
	}
	return isDead || n.isScaled || n.grade == afar && !n.isSharp()
}

// unreached says where the jumps are that the searches have not judged.
func (l *limits) unreached() []string {
	places := map[string]bool{}
	for _, n := range l.needs {
		if !n.isJudged() {
			places[fmt.Sprintf("%s%s (id %s)", n, pair[string]{", in the old version", ""}[n.side], n.id)] = true
		}
	}
	return slices.Sorted(maps.Keys(places))
}
