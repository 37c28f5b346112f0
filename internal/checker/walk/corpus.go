package walk

import (
	"math"
	"math/rand/v2"
)

// corpus keeps a state for each feature that a campaign has seen. Legs start
// from the least seen and least tried features, which spreads them over the positions
// that an actor can be in, however unlikely. The state that is kept is one of the
// cheapest: needless faults and timeouts leave harm behind that the feature does not show.
type corpus struct {
	known map[uint64]*entry
	all   []*entry
	rng   *rand.Rand
}

type entry struct {
	point    *point
	actor    int     // who has the feature there
	least    float64 // of the costs of the states seen with it
	arrivals int     // steps that gave an actor the feature
	picks    int     // since least last fell by much
}

const (
	maxFeatures = 1 << 13 // later features are ignored
	slack       = eagerCost / 2
	candidates  = 32 // for one pick
)

func newCorpus(rng *rand.Rand) *corpus { return &corpus{known: map[uint64]*entry{}, rng: rng} }

// add notes that a step has led here, from a point that is nil for an initial state.
func (c *corpus) add(from, here *point) {
	for actor, summary := range here.summaries {
		e := c.known[summary.feature]
		if e == nil && len(c.all) == maxFeatures {
			continue
		} else if e == nil {
			e = &entry{least: here.cost}
			c.known[summary.feature] = e
			c.all = append(c.all, e)
		}
		entered := from == nil || from.summaries[actor].feature != summary.feature
		if entered {
			e.arrivals++
		}
		if here.cost < e.least-slack/2 {
			e.picks = 0
		}
		e.least = min(e.least, here.cost)
		// One state may be a dead end, so others that are nearly as cheap take turns with it.
		if here.cost == e.least || entered && here.cost < e.least+slack && c.rng.IntN(5) == 0 {
			e.point = here
			e.actor = actor
		}
	}
}

// frequency is the number of arrivals of here's rarest feature.
func (c *corpus) frequency(here *point) int {
	least := math.MaxInt32
	for _, summary := range here.summaries {
		if e := c.known[summary.feature]; e != nil {
			least = min(least, max(e.arrivals, 1))
		}
	}
	return least
}

// pick gives a feature to start from, or nil.
func (c *corpus) pick() *entry {
	var best *entry
	used := func(e *entry) float64 { return float64(e.arrivals+e.picks) * (e.least + 1) }
	for range min(candidates, len(c.all)) {
		if e := c.all[c.rng.IntN(len(c.all))]; best == nil || used(e) < used(best) {
			best = e
		}
	}
	if best != nil {
		best.picks++
	}
	return best
}
