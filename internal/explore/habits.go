package explore

import (
	"cmp"
	"context"
	"math"
	"slices"

	"instep/internal/eval"
	"instep/internal/value"
)

// habits is what a few trial walks have shown about a model. All walks share it.
type habits struct {
	*survey
	related [][]int // for each part, those that have an actor in common with it
	// eager is the share of states in which a part, or an outermost branch, can be taken and stays
	// at its label. Timeouts, faults and new requests drown everything else unless they are made rare.
	eager     map[uint64]float64
	variables int
}

// fit reports whether h, which may be nil, has the shape that m needs.
func (h *habits) fit(m *model) bool {
	return h != nil && len(h.related) == len(m.parts) && h.variables == len(m.design.Vars)
}

// The number of trial walks, their length, and the successors of one part that are looked at.
const (
	trialWalks      = 16
	trialDepth      = 120
	trialSuccessors = 256
)

func (m *model) learnHabits(ctx context.Context, walks Walks) *habits {
	c := cast{isActor: map[uint64]bool{}}
	partsOf := map[uint64][]int{}
	for i, p := range m.parts {
		for _, actor := range p.actors {
			if !c.isActor[actor.Digest()] && !actor.IsNone() {
				c.isActor[actor.Digest()], c.actors = true, append(c.actors, actor)
			}
			partsOf[actor.Digest()] = append(partsOf[actor.Digest()], i)
		}
	}
	h := &habits{survey: newSurvey(c, len(m.design.Vars)), eager: map[uint64]float64{}, variables: len(m.design.Vars)}
	for _, p := range m.parts {
		var related []int
		for _, actor := range p.actors {
			related = append(related, partsOf[actor.Digest()]...)
		}
		slices.Sort(related)
		h.related = append(h.related, slices.Compact(related))
	}

	w := m.newWalker(h)
	w.sketcher = &sketcher{cast: &h.cast}
	enabled, watched := map[uint64]int{}, map[uint64]int{}
	for i := int64(1); i <= trialWalks && ctx.Err() == nil; i++ {
		w.Seed(walks.Seed, -i)
		w.drawHabits()
		// A budget disables what is otherwise always enabled, so only the states up to the last chance count.
		lastChance := map[option]int{}
		// A violation ends a trial. It is left for the walks that count to find.
		for w.at = nil; w.step(w.at == nil) == nil && w.next != nil && w.err == nil; {
			if w.at != nil {
				h.note(w.at.state, w.next.state)
			}
			if w.at = w.next; w.at.depth >= min(walks.Depth, trialDepth) {
				break
			}
			w.loops(func(o option) {
				if lastChance[o] < w.at.depth {
					enabled[o.key]++
					watched[o.key] += w.at.depth - lastChance[o]
					lastChance[o] = w.at.depth
				}
			})
		}
		for key, n := range enabled {
			h.eager[key] = float64(n) / float64(watched[key])
		}
	}
	return h
}

// option is a part, or one of its outermost branches.
type option struct {
	part int
	key  uint64
}

// loops yields the options that change w.at and leave every pc as it is.
func (w *walker) loops(yield func(option)) {
	state, pc := w.at.state, w.design.PC
	for i := range w.parts {
		w.reset(&w.parts[i], math.Inf(1))
		count := 0
		// The walk meets the same error if it takes this step.
		_ = w.actions[i].Successors(state, func(next eval.State) bool {
			if !slices.EqualFunc(state, next, value.Equal) && (pc == nil || value.Equal(state[pc.Index], next[pc.Index])) {
				yield(option{i, cmp.Or(w.outermost, w.parts[i].key)})
			}
			count++
			return count < trialSuccessors
		})
	}
}
