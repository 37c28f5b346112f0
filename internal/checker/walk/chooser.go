package walk

import (
	"cmp"
	"math"
	"math/rand/v2"

	"instep/internal/checker/explore"
	"instep/internal/front/diag"
	"instep/internal/front/value"
)

// chooser makes a walk's choices. Each walk draws its own weight for each step, branch and actor, and its own
// bias for each set that it picks from. A walk is cut into phases. Each phase has its own partition, and its
// own stubborn actors, which refuse some of their steps.
//
// A weight is a hash of the walk's salt and of what it is about, so there are no tables.
type chooser struct {
	*rand.Rand
	source  *rand.PCG
	profile *profile

	walkSalt       uint64
	phaseSalt      uint64
	weightRange    float64 // weights range over this many powers of two
	rarity         float64 // an alternative that is always enabled is this many powers of two rarer
	faultWeight    float64 // multiplies the weights of faults
	delayedShare   float64 // the share of parts and outermost branches that are put off throughout
	phaseEndChance float64 // the chance that a phase ends at a step
	stubbornShare  float64 // the share of actors that are stubborn
	minorityShare  float64 // the share of actors on the small side of the partition

	lastActorWeight float64     // multiplies the weights of the actors of the last step
	favourite       value.Value // the actor for whose feature the leg started
	favouriteWeight float64     // multiplies its weights

	// boost multiplies the chance of trying something rare. It grows while nothing can be done.
	boost    float64
	declined bool // something was not tried
	trying   *explore.Part
	// outermost is the first branch on the way to the choice at hand, or 0.
	outermost uint64
	weights   []float64 // a stack
}

// reset prepares to try p, which may be nil.
func (c *chooser) reset(p *explore.Part, boost float64) {
	c.trying = p
	c.boost = boost
	c.weights = c.weights[:0]
	c.outermost = 0
}

func newChooser(p *profile) *chooser {
	source := rand.NewPCG(0, 0)
	return &chooser{Rand: rand.New(source), source: source, profile: p}
}

// fraction is a number from 0 up to 1 that depends only on its arguments.
func fraction(salt, key uint64) float64 {
	return float64(explore.Scramble(explore.Scramble(key)+salt)>>11) / (1 << 53)
}

func (c *chooser) between(low, high float64) float64 { return low + (high-low)*c.Float64() }

// Seed starts one of a seed's streams of choices.
func (c *chooser) Seed(seed uint64, stream int64) {
	c.source.Seed(explore.Scramble(seed+1), explore.Scramble(uint64(stream)))
}

// drawWeights starts a walk, or a leg of one.
func (c *chooser) drawWeights() {
	c.walkSalt = c.Uint64()
	c.weightRange = c.between(0, 4)
	c.rarity = c.between(1, 7)
	c.lastActorWeight = math.Exp2(c.between(0, 4))
	c.favouriteWeight = math.Exp2(c.between(0, 4))
	c.favourite = value.None
	c.faultWeight = math.Exp2(-max(c.between(-4, 8), 0))
	c.delayedShare = c.between(0, 0.3)
	c.phaseEndChance = math.Exp2(-c.between(2, 6))
}

func (c *chooser) drawPhase() {
	c.phaseSalt = c.Uint64()
	c.stubbornShare = c.between(0, 0.6)
	c.minorityShare = c.between(-0.3, 0.5)
}

// eagerness is near 1 for what is nearly always enabled, and near 0 for the rest.
func (c *chooser) eagerness(key uint64) float64 {
	e := c.profile.eager[key]
	return e * e * e * e
}

func (c *chooser) weight(key uint64) float64 {
	return math.Exp2(-c.weightRange * fraction(c.walkSalt, key))
}

// takeChance is the chance that an actor takes a part or an outermost branch when it could.
func (c *chooser) takeChance(key uint64) float64 {
	chance := math.Exp2(-c.rarity * c.eagerness(key) * (0.5 + fraction(c.walkSalt+1, key)))
	if fraction(c.walkSalt+3, key) < c.delayedShare {
		chance /= 32
	}
	if len(c.trying.Actors) > 0 {
		if actor := c.trying.Actors[0].Digest(); fraction(c.phaseSalt, actor) < c.stubbornShare && fraction(c.phaseSalt+actor, key) < 0.7 {
			chance /= 256
		}
	}
	return chance
}

// eagerCost is what an eager step costs beyond the 1 that any step does.
const eagerCost = 20.0

// cost is that of the step that is being taken.
func (c *chooser) cost() float64 {
	if c.trying.Fault {
		return 1 + eagerCost
	}
	return 1 + eagerCost*c.eagerness(cmp.Or(c.outermost, c.trying.Key))
}

// separates reports whether the partition lies between the part's actor and x, or an actor named in the record or tuple x.
func (c *chooser) separates(x value.Value) bool {
	if c.minorityShare <= 0 || len(c.trying.Actors) == 0 {
		return false
	} else if x.IsFunc() {
		for _, field := range x.Items() {
			if !field.IsFunc() && c.separates(field) {
				return true
			}
		}
		return false
	}
	small := func(actor uint64) bool { return fraction(c.phaseSalt+1, actor) < c.minorityShare }
	return c.profile.isActor[x.Digest()] && small(x.Digest()) != small(c.trying.Actors[0].Digest())
}

const acrossPartition = 1.0 / 256

// partWeight is the weight of p in this phase.
func (c *chooser) partWeight(p *explore.Part) float64 {
	c.trying = p
	key := p.Key
	w := c.weight(key) * c.takeChance(key)
	if p.Fault {
		w *= c.faultWeight
	}
	for i, actor := range p.Actors {
		if actor == c.favourite && !actor.IsNone() {
			w *= c.favouriteWeight
		}
		if i == 0 {
			w *= c.weight(actor.Digest() + 1)
		} else if c.separates(actor) {
			w *= acrossPartition
		}
	}
	return w
}

// inOrder tries the alternatives whose weights are on the stack above base, the heavier ones sooner.
func (c *chooser) inOrder(base int, try func(int) bool) bool {
	n := len(c.weights) - base
	total := 0.0
	left := 0
	for _, w := range c.weights[base:] {
		total += w
		if w > 0 {
			left++
		}
	}
	more := true
	for ; left > 0 && more; left-- {
		weights := c.weights[base : base+n]
		at := total * c.Float64()
		pick := 0
		for i, w := range weights {
			if w > 0 {
				pick = i
				at -= w
				if at < 0 {
					break
				}
			}
		}
		total -= weights[pick]
		weights[pick] = 0
		more = try(pick)
	}
	c.weights = c.weights[:base]
	return more
}

// attempts draws whether to try something that has this chance.
func (c *chooser) attempts(chance float64) bool {
	yes := chance*c.boost >= 1 || c.Float64() < chance*c.boost
	c.declined = c.declined || !yes
	return yes
}

// Branch implements eval.Chooser.
func (c *chooser) Branch(at diag.Pos, n int, try func(int) bool) bool {
	base := len(c.weights)
	key := explore.PlaceKey(at) + 1
	outermost := c.outermost == 0 && c.trying != nil
	for i := range uint64(n) {
		w := c.weight(key + i)
		if outermost && !c.attempts(c.takeChance(key+i)) {
			w = 0
		}
		c.weights = append(c.weights, w)
	}
	if !outermost {
		return c.inOrder(base, try)
	}
	more := c.inOrder(base, func(i int) bool {
		c.outermost = key + uint64(i)
		return try(i)
	})
	c.outermost = 0
	return more
}

// maxWeighed is the size of set beyond which Element only picks where to start.
const maxWeighed = 256

// Element implements eval.Chooser. A walk may like a set's first elements, its last ones, or some values.
func (c *chooser) Element(at diag.Pos, set []value.Value, try func(int) bool) bool {
	if n := len(set); n > maxWeighed {
		for i, start := 0, c.IntN(n); i < n; i++ {
			if !try((start + i) % n) {
				return false
			}
		}
		return true
	}
	base := len(c.weights)
	key := explore.PlaceKey(at)
	bias := fraction(c.walkSalt+2, key)
	w := 1.0
	// A lone element is no choice. The first of several is often the orderly one, such as a queue's head.
	if len(set) == 1 && set[0].IsInt() {
		return try(0)
	}
	for _, x := range set {
		switch {
		case bias < 0.4:
			w = max(w*(0.02+bias), 1e-9)
		case bias < 0.6:
			w = min(w*2, 1e9)
		case bias < 0.8:
			w = c.weight(key + x.Digest())
		}
		if c.trying != nil && c.separates(x) && !c.attempts(acrossPartition) {
			c.weights = append(c.weights, 0)
		} else {
			c.weights = append(c.weights, w)
		}
	}
	return c.inOrder(base, try)
}
