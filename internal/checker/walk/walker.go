package walk

import (
	"math"
	"slices"

	"instep/internal/checker/explore"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// point is a state that a walk has reached.
type point struct {
	*explore.Visit
	summaries []summary // of each actor
	cost      float64   // of the steps so far
}

// visit is nil if p is.
func (p *point) visit() *explore.Visit {
	if p == nil {
		return nil
	}
	return p.Visit
}

// walker takes random walks for one goroutine.
type walker struct {
	*chooser
	sample           *explore.Sample
	sampler          *explore.Sampler
	horizon, deepest int // depths: the greatest allowed, and the greatest reached
	extractor        *extractor
	corpus           *corpus
	partWeights      []float64 // in this phase

	at, next *point // next is nil until a step has been found
	err      error  // what next violates
	yield    func(eval.State) bool
}

func newWalker(sample *explore.Sample, p *profile) *walker {
	c := newChooser(p)
	w := &walker{chooser: c, sample: sample, sampler: sample.NewSampler(c), partWeights: make([]float64, len(sample.Parts))}
	w.yield = w.take
	return w
}

// startFromCorpus moves to a state of the corpus, and favours the actor for whose feature it is there.
// Now and then it leaves w.at nil, so that other initial states get their turn.
func (w *walker) startFromCorpus() {
	if e := w.corpus.pick(); e != nil && w.IntN(256) > 0 {
		w.at = e.point
		if e.actor < len(w.profile.actors) {
			w.favourite = w.profile.actors[e.actor]
		}
	}
}

// walk goes on from w.at, which may be nil, and gives the number of steps that it tried. The first steps are
// guided: it mostly takes back one that loses a rare feature, or that is dear and gains none. That keeps one
// actor in an unlikely position while the others go about their work. After a violation, w.at is its last state.
func (w *walker) walk(tries, guided int) (steps int, err error) {
	frequency := math.MaxInt
	if w.at != nil {
		frequency = w.corpus.frequency(w.at)
	}
	for ; steps < tries && (w.at == nil || w.at.Depth < w.horizon); steps++ {
		if err := w.step(steps == 0); w.next == nil {
			return steps, err
		}
		w.deepest = max(w.deepest, w.next.Depth)
		if w.err != nil {
			w.at = w.next
			return steps + 1, w.err
		}
		w.corpus.add(w.at, w.next)
		now := w.corpus.frequency(w.next)
		keep := float64(frequency) / float64(now)
		if w.at != nil && w.next.cost-w.at.cost > eagerCost/3 && now >= frequency {
			keep /= 10
		}
		if steps >= guided || w.Float64() < keep {
			w.at = w.next
			frequency = now
		} else {
			w.partWeights[w.next.Part()] /= 4
		}
	}
	return steps, nil
}

// step looks for a successor. Each time that it finds none, it is more willing to try what is rare.
func (w *walker) step(first bool) (err error) {
	if first || w.Float64() < w.phaseEndChance {
		w.drawPhase()
		for i := range w.partWeights {
			w.partWeights[i] = w.partWeight(&w.sample.Parts[i])
		}
	}
	w.next = nil
	w.err = nil
	w.reset(nil, 1)
	if w.at == nil {
		return w.sampler.Initial(w.yield)
	}
	w.sampler.SetLevel(w.at.Depth)
	try := func(i int) bool {
		w.trying = &w.sample.Parts[i]
		err = w.sampler.Successors(i, w.at.State, w.yield)
		return err == nil && w.next == nil
	}
	for _, w.boost = range [...]float64{1, 8, 64, math.Inf(1)} {
		w.weights = append(w.weights, w.partWeights...)
		if w.at.From != nil {
			for _, i := range w.profile.related[w.at.Part()] {
				w.weights[i] *= w.lastActorWeight
			}
		}
		w.declined = false
		if !w.inOrder(0, try) {
			return err
		} else if !w.declined {
			break
		}
	}
	return w.sampler.Deadlocked(w.at.State)
}

// take makes next the walk's next state, unless it changes nothing or fails a constraint.
func (w *walker) take(next eval.State) bool {
	var from point
	if w.at != nil {
		from = *w.at
		if slices.EqualFunc(from.State, next, value.Equal) {
			w.sampler.Stutter()
			return true
		}
	}
	visit, violation := w.sampler.Take(from.Visit, next)
	if visit == nil {
		return true
	}
	w.next = &point{Visit: visit, summaries: w.extractor.summarise(visit.State, from.summaries)}
	w.err = violation
	if w.at != nil {
		w.next.cost = from.cost + w.cost()
	}
	return false
}
