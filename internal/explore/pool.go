package explore

import (
	"math"
	"math/rand/v2"

	"instep/internal/eval"
)

// spot is a state that a walk reached, and the way back.
type spot struct {
	state  eval.State
	sketch []portrait
	from   *spot // nil for an initial state
	cause  cause
	depth  int
	cost   float64 // of the steps so far
}

// pool keeps a state for each trait that an expedition has seen. Legs set out
// from the least seen and least tried traits, which spreads them over the positions
// that an actor can be in, however unlikely. The state that is kept is one of the
// cheapest: needless faults and timeouts leave harm behind that the trait does not show.
type pool struct {
	known   map[uint64]*record
	records []*record
	rng     *rand.Rand
}

type record struct {
	spot    *spot
	actor   int     // who has the trait there
	least   float64 // of the costs of the states seen with it
	entries int     // steps that gave an actor the trait
	picks   int     // since least last fell by much
}

const (
	maxRecords = 1 << 13 // later traits are ignored
	slack      = eagerCost / 2
	candidates = 32 // for one pick
)

func newPool(rng *rand.Rand) *pool { return &pool{known: map[uint64]*record{}, rng: rng} }

// add notes that a step has led here.
func (p *pool) add(here *spot) {
	for actor, portrait := range here.sketch {
		r := p.known[portrait.trait]
		if r == nil && len(p.records) == maxRecords {
			continue
		} else if r == nil {
			r = &record{least: here.cost}
			p.known[portrait.trait], p.records = r, append(p.records, r)
		}
		entered := here.from == nil || here.from.sketch[actor].trait != portrait.trait
		if entered {
			r.entries++
		}
		if here.cost < r.least-slack/2 {
			r.picks = 0
		}
		r.least = min(r.least, here.cost)
		// One state may be a dead end, so others that are nearly as cheap take turns with it.
		if here.cost == r.least || entered && here.cost < r.least+slack && p.rng.IntN(5) == 0 {
			r.spot, r.actor = here, actor
		}
	}
}

// commonness is the number of entries of here's rarest trait.
func (p *pool) commonness(here *spot) int {
	least := math.MaxInt32
	for _, portrait := range here.sketch {
		if r := p.known[portrait.trait]; r != nil {
			least = min(least, max(r.entries, 1))
		}
	}
	return least
}

// pick gives a trait to set out from, or nil.
func (p *pool) pick() *record {
	var best *record
	weariness := func(r *record) float64 { return float64(r.entries+r.picks) * (r.least + 1) }
	for range min(candidates, len(p.records)) {
		if r := p.records[p.rng.IntN(len(p.records))]; best == nil || weariness(r) < weariness(best) {
			best = r
		}
	}
	if best != nil {
		best.picks++
	}
	return best
}
