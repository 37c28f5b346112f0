package walk

import (
	"cmp"
	"context"
	"math"
	"slices"

	"instep/internal/checker/explore"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// profile is what a few trial walks have shown about a model. All walks share it.
type profile struct {
	*survey
	related [][]int // for each part, those that have an actor in common with it
	// eager is the share of states in which a part, or an outermost branch, can be taken and stays
	// at its label. Timeouts, faults and new requests drown everything else unless they are made rare.
	eager     map[uint64]float64
	variables int
}

// Fits implements explore.Calibration.
func (p *profile) Fits(parts, variables int) bool {
	return len(p.related) == parts && p.variables == variables
}

// The number of trial walks, their length, and the successors of one part that are looked at.
const (
	trialWalks      = 16
	trialDepth      = 120
	trialSuccessors = 256
)

func newProfile(ctx context.Context, sample *explore.Sample, walks Walks) *profile {
	c := actorSet{isActor: map[uint64]bool{}}
	partsOf := map[uint64][]int{}
	for i, p := range sample.Parts {
		for _, actor := range p.Actors {
			if !c.isActor[actor.Digest()] && !actor.IsNone() {
				c.isActor[actor.Digest()] = true
				c.actors = append(c.actors, actor)
			}
			partsOf[actor.Digest()] = append(partsOf[actor.Digest()], i)
		}
	}
	learned := &profile{survey: newSurvey(c, len(sample.Design().Vars)), eager: map[uint64]float64{}, variables: len(sample.Design().Vars)}
	for _, p := range sample.Parts {
		var related []int
		for _, actor := range p.Actors {
			related = append(related, partsOf[actor.Digest()]...)
		}
		slices.Sort(related)
		learned.related = append(learned.related, slices.Compact(related))
	}

	w := newWalker(sample, learned)
	w.extractor = &extractor{actorSet: &learned.actorSet}
	enabled := map[uint64]int{}
	watched := map[uint64]int{}
	for i := int64(1); i <= trialWalks && ctx.Err() == nil; i++ {
		w.Seed(walks.Seed, -i)
		w.drawWeights()
		// A budget disables what is otherwise always enabled, so only the states up to the last chance count.
		lastChance := map[option]int{}
		// A violation ends a trial. It is left for the walks that count to find.
		for w.at = nil; w.step(w.at == nil) == nil && w.next != nil && w.err == nil; {
			if w.at != nil {
				learned.note(w.at.State, w.next.State)
			}
			w.at = w.next
			if w.at.Depth >= min(walks.Depth, trialDepth) {
				break
			}
			w.loops(func(o option) {
				if lastChance[o] < w.at.Depth {
					enabled[o.key]++
					watched[o.key] += w.at.Depth - lastChance[o]
					lastChance[o] = w.at.Depth
				}
			})
		}
		for key, n := range enabled {
			learned.eager[key] = float64(n) / float64(watched[key])
		}
	}
	return learned
}

// option is a part, or one of its outermost branches.
type option struct {
	part int
	key  uint64
}

// loops yields the options that change w.at and leave every pc as it is.
func (w *walker) loops(yield func(option)) {
	state := w.at.State
	pc := w.sample.Design().PC
	for i := range w.sample.Parts {
		w.reset(&w.sample.Parts[i], math.Inf(1))
		count := 0
		// The walk meets the same error if it takes this step.
		_ = w.sampler.Successors(i, state, func(next eval.State) bool {
			if !slices.EqualFunc(state, next, value.Equal) && (pc == nil || value.Equal(state[pc.Index], next[pc.Index])) {
				yield(option{i, cmp.Or(w.outermost, w.sample.Parts[i].Key)})
			}
			count++
			return count < trialSuccessors
		})
	}
}
