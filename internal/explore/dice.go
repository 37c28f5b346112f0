package explore

import (
	"cmp"
	"math"
	"math/rand/v2"

	"instep/internal/diag"
	"instep/internal/value"
)

// dice makes a walk's choices. Deep faults need runs that are lopsided for a
// long time, which uniform choices almost never give, so each walk draws its own
// habits: a weight for each step, branch and actor, and a taste for each set that
// it picks from. A walk is cut into eras, and each era has its own partition and
// its own stubborn actors, which refuse some of their steps.
//
// A habit is a hash of the walk's salt and of what it is about, so there are no tables.
type dice struct {
	*rand.Rand
	source *rand.PCG
	habits *habits

	walk, era uint64  // salts
	spread    float64 // weights range over this many powers of two
	rarity    float64 // an alternative that is always enabled is this many powers of two rarer
	calm      float64 // multiplies the weights of faults
	sluggish  float64 // the share of parts and outermost branches that are put off throughout
	turnover  float64 // the chance that an era ends at a step
	stubborn  float64 // the share of actors that are
	cutOff    float64 // the share of actors on the small side of the partition

	momentum  float64     // multiplies the weights of the actors of the last step
	favourite value.Value // the actor for whose trait the leg set out
	favour    float64     // multiplies its weights

	// boost multiplies the chance of trying something rare. It grows while nothing can be done.
	boost    float64
	declined bool // something was not tried
	trying   *part
	// outermost is the first branch on the way to the choice at hand, or 0.
	outermost uint64
	weights   []float64 // a stack
}

// reset prepares to try p, which may be nil.
func (d *dice) reset(p *part, boost float64) {
	d.trying, d.boost, d.weights, d.outermost = p, boost, d.weights[:0], 0
}

func newDice(h *habits) *dice {
	source := rand.NewPCG(0, 0)
	return &dice{Rand: rand.New(source), source: source, habits: h}
}

// posKey leaves out the file, whose name depends on where the design is.
func posKey(p diag.Pos) uint64 {
	return scramble(uint64(p.Line)<<32 + uint64(p.Col)<<16)
}

// fraction is a number from 0 up to 1 that depends only on its arguments.
func fraction(salt, key uint64) float64 { return float64(scramble(scramble(key)+salt)>>11) / (1 << 53) }

func (d *dice) between(low, high float64) float64 { return low + (high-low)*d.Float64() }

// Seed starts one of a seed's streams of choices.
func (d *dice) Seed(seed uint64, stream int64) {
	d.source.Seed(scramble(seed+1), scramble(uint64(stream)))
}

// drawHabits starts a walk, or a leg of one.
func (d *dice) drawHabits() {
	d.walk, d.spread, d.rarity = d.Uint64(), d.between(0, 4), d.between(1, 7)
	d.momentum, d.favour, d.favourite = math.Exp2(d.between(0, 4)), math.Exp2(d.between(0, 4)), value.None
	d.calm, d.sluggish = math.Exp2(-max(d.between(-4, 8), 0)), d.between(0, 0.3)
	d.turnover = math.Exp2(-d.between(2, 6))
}

func (d *dice) drawEra() {
	d.era, d.stubborn, d.cutOff = d.Uint64(), d.between(0, 0.6), d.between(-0.3, 0.5)
}

// eagerness is near 1 for what is nearly always enabled, and near 0 for the rest.
func (d *dice) eagerness(key uint64) float64 {
	e := d.habits.eager[key]
	return e * e * e * e
}

func (d *dice) weight(key uint64) float64 { return math.Exp2(-d.spread * fraction(d.walk, key)) }

// rare is the chance that an actor takes a part or an outermost branch when it could.
func (d *dice) rare(key uint64) float64 {
	chance := math.Exp2(-d.rarity * d.eagerness(key) * (0.5 + fraction(d.walk+1, key)))
	if fraction(d.walk+3, key) < d.sluggish {
		chance /= 32
	}
	if len(d.trying.actors) > 0 {
		if actor := d.trying.actors[0].Digest(); fraction(d.era, actor) < d.stubborn && fraction(d.era+actor, key) < 0.7 {
			chance /= 256
		}
	}
	return chance
}

// eagerCost is what an eager step costs beyond the 1 that any step does.
const eagerCost = 20.0

// cost is that of the step that is being taken.
func (d *dice) cost() float64 {
	if d.trying.fault() {
		return 1 + eagerCost
	}
	return 1 + eagerCost*d.eagerness(cmp.Or(d.outermost, d.trying.key))
}

// apart reports whether the partition separates the part's actor from x, or from an actor named in the record or tuple x.
func (d *dice) apart(x value.Value) bool {
	if d.cutOff <= 0 || len(d.trying.actors) == 0 {
		return false
	} else if x.IsFunc() {
		for _, field := range x.Items() {
			if !field.IsFunc() && d.apart(field) {
				return true
			}
		}
		return false
	}
	small := func(actor uint64) bool { return fraction(d.era+1, actor) < d.cutOff }
	return d.habits.isActor[x.Digest()] && small(x.Digest()) != small(d.trying.actors[0].Digest())
}

const acrossPartition = 1.0 / 256

// partWeight is how much the era likes p.
func (d *dice) partWeight(p *part) float64 {
	d.trying = p
	key := p.key
	w := d.weight(key) * d.rare(key)
	if p.fault() {
		w *= d.calm
	}
	for i, actor := range p.actors {
		if actor == d.favourite && !actor.IsNone() {
			w *= d.favour
		}
		if i == 0 {
			w *= d.weight(actor.Digest() + 1)
		} else if d.apart(actor) {
			w *= acrossPartition
		}
	}
	return w
}

// inOrder tries the alternatives whose weights are on the stack above base, the heavier ones sooner.
func (d *dice) inOrder(base int, try func(int) bool) bool {
	n, total, left := len(d.weights)-base, 0.0, 0
	for _, w := range d.weights[base:] {
		if total += w; w > 0 {
			left++
		}
	}
	more := true
	for ; left > 0 && more; left-- {
		weights, at, pick := d.weights[base:base+n], total*d.Float64(), 0
		for i, w := range weights {
			if w > 0 {
				if pick, at = i, at-w; at < 0 {
					break
				}
			}
		}
		total, weights[pick] = total-weights[pick], 0
		more = try(pick)
	}
	d.weights = d.weights[:base]
	return more
}

// dare says whether to try something that has this chance.
func (d *dice) dare(chance float64) bool {
	yes := chance*d.boost >= 1 || d.Float64() < chance*d.boost
	d.declined = d.declined || !yes
	return yes
}

// Branch implements eval.Chooser.
func (d *dice) Branch(at diag.Pos, n int, try func(int) bool) bool {
	base, key, outermost := len(d.weights), posKey(at)+1, d.outermost == 0 && d.trying != nil
	for i := range uint64(n) {
		w := d.weight(key + i)
		if outermost && !d.dare(d.rare(key+i)) {
			w = 0
		}
		d.weights = append(d.weights, w)
	}
	if !outermost {
		return d.inOrder(base, try)
	}
	more := d.inOrder(base, func(i int) bool {
		d.outermost = key + uint64(i)
		return try(i)
	})
	d.outermost = 0
	return more
}

// maxWeighed is the size of set beyond which Element only picks where to start.
const maxWeighed = 256

// Element implements eval.Chooser. A walk may like a set's first elements, its last ones, or some values.
func (d *dice) Element(at diag.Pos, set []value.Value, try func(int) bool) bool {
	if n := len(set); n > maxWeighed {
		for i, start := 0, d.IntN(n); i < n; i++ {
			if !try((start + i) % n) {
				return false
			}
		}
		return true
	}
	base, key := len(d.weights), posKey(at)
	taste, w := fraction(d.walk+2, key), 1.0
	// A lone element is no choice. The first of several is often the orderly one, such as a queue's head.
	if len(set) == 1 && set[0].IsInt() {
		return try(0)
	}
	for _, x := range set {
		switch {
		case taste < 0.4:
			w = max(w*(0.02+taste), 1e-9)
		case taste < 0.6:
			w = min(w*2, 1e9)
		case taste < 0.8:
			w = d.weight(key + x.Digest())
		}
		if d.trying != nil && d.apart(x) && !d.dare(acrossPartition) {
			d.weights = append(d.weights, 0)
		} else {
			d.weights = append(d.weights, w)
		}
	}
	return d.inOrder(base, try)
}
