package explore

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"instep/internal/eval"
	"instep/internal/value"
)

// maxNumbers bounds the integers that are taken from one actor's part of one variable.
const maxNumbers = 3

// view is one variable with most of its detail left out. It has an entry for each
// actor, and a last one for the world, which owns a variable that no actor has a part of.
type view struct {
	of      value.Value
	shapes  []uint64 // hashes of booleans, strings and the sizes of sets
	numbers [][maxNumbers]int64
}

// cast is the actors of a model: the ids of its processes, or the values that its actions range over.
type cast struct {
	actors  []value.Value
	isActor map[uint64]bool // by digest
}

func (c *cast) newView() view {
	return view{value.None, make([]uint64, len(c.actors)+1), make([][maxNumbers]int64, len(c.actors)+1)}
}

// shape hashes v without its integers, and looks no more than depth collections deep.
func (c *cast) shape(v value.Value, depth int) uint64 {
	h := uint64(v.Kind())
	switch v.Kind() {
	case value.KindInt:
	case value.KindModel:
		if !c.isActor[v.Digest()] {
			h = v.Digest()
		}
	case value.KindSeq:
		if v.Len() > 0 && depth > 0 {
			h += scramble(c.shape(v.Items()[v.Len()-1], depth-1))
		}
	case value.KindSet, value.KindFunc:
		if depth == 0 || v.Len() > 16 {
			return h + uint64(min(v.Len(), 1))<<8
		}
		for i, x := range v.Items() {
			if v.Kind() == value.KindFunc && v.Key(i).Kind() == value.KindString {
				h += scramble(c.shape(x, depth-1) + uint64(i)<<32)
			} else {
				h += scramble(c.shape(x, depth-1))
			}
		}
	default:
		h = v.Digest()
	}
	return h
}

// gather raises the places of into to v's integers: itself, a record's, a sequence's
// length and its last item's, or the greatest in a set. It returns the places that are left.
func gather(into []int64, v value.Value) []int64 {
	switch {
	case len(into) == 0:
	case v.IsInt():
		into[0] = max(into[0], v.Int())
		return into[1:]
	case v.Kind() == value.KindSeq && v.Len() > 0:
		return gather(gather(into, value.Int(int64(v.Len()))), v.Items()[v.Len()-1])
	case v.Kind() == value.KindFunc:
		for _, x := range v.Items() {
			into = gather(into, x)
		}
	case v.Kind() == value.KindSet:
		for _, x := range v.Items() {
			gather(into, x)
		}
		return nil
	}
	return into
}

// look makes w the view of v.
func (c *cast) look(w *view, v value.Value) {
	if w.of == v {
		return
	}
	w.of = v
	clear(w.shapes)
	clear(w.numbers)
	world, owned := len(c.actors), false
	for i, actor := range c.actors {
		if v.Kind() == value.KindSet && v.Has(actor) {
			owned = true
		} else if v.IsFunc() {
			if x, ok := v.Get(actor); ok {
				w.shapes[i], owned = c.shape(x, 2), true
				gather(w.numbers[i][:], x)
			}
		}
	}
	switch {
	case owned && v.Kind() == value.KindSet:
		w.shapes[world] = uint64(v.Len())
	case v.Kind() == value.KindSet:
		w.shapes[world] = uint64(min(v.Len(), 1))
	case !owned:
		w.shapes[world] = c.shape(v, 1)
	}
	if !owned {
		gather(w.numbers[world][:], v)
	}
}

// number is one place among the integers of a variable's view.
type number struct{ variable, place int }

// survey is what a few walks have shown about the views.
type survey struct {
	cast
	before, after []view
	shaped        []bool // for each variable, that its shapes change
	moves         map[number]int
	// echoes counts the times that the world's number changed to a value that some actor had in the other.
	echoes map[[2]number]int
}

func newSurvey(c cast, variables int) *survey {
	s := &survey{cast: c, shaped: make([]bool, variables), moves: map[number]int{}, echoes: map[[2]number]int{}}
	for range variables {
		s.before, s.after = append(s.before, c.newView()), append(s.after, c.newView())
	}
	return s
}

func (s *survey) note(from, to eval.State) {
	for v := range to {
		s.look(&s.before[v], from[v])
		s.look(&s.after[v], to[v])
	}
	world := len(s.actors)
	for v, now := range s.after {
		s.shaped[v] = s.shaped[v] || !slices.Equal(s.before[v].shapes, now.shapes)
		for i, numbers := range now.numbers {
			for place, x := range numbers {
				if x == s.before[v].numbers[i][place] {
					continue
				} else if i < world {
					s.moves[number{v, place}]++
					continue
				}
				changed := number{v, place}
				s.echoes[[2]number{changed, changed}]++
				for other := range s.moves {
					if slices.ContainsFunc(s.after[other.variable].numbers[:world], func(n [maxNumbers]int64) bool { return n[other.place] == x }) {
						s.echoes[[2]number{changed, other}]++
					}
				}
			}
		}
	}
}

const maxYardsticks = 2

// yardsticks lists the world's numbers that take their values from the actors' number n.
func (s *survey) yardsticks(n number) (list []number) {
	for v := range s.after {
		for place := 0; place < maxNumbers && len(list) < maxYardsticks; place++ {
			y := number{v, place}
			if changes := s.echoes[[2]number{y, y}]; y != n && changes > 0 && 10*s.echoes[[2]number{y, n}] >= 9*changes {
				list = append(list, y)
			}
		}
	}
	return list
}

// sketcher reduces a state to one trait for each actor: its shapes in some of the
// variables, and how a number or two of its own compare with their yardsticks or, failing
// those, with the other actors'. A trait does not say whose it is, so there are few in all.
type sketcher struct {
	*cast
	views    []view
	shaped   []int // variables
	compared []comparison
	maxAge   uint64
}

type comparison struct {
	number
	yardsticks []number
}

// maxShaped bounds the variables whose shapes one sketcher looks at.
const maxShaped = 8

// newSketcher draws what to look at. It prefers numbers that change often and have a yardstick.
func (s *survey) newSketcher(rng *rand.Rand) *sketcher {
	k := &sketcher{cast: &s.cast, maxAge: 2 + rng.Uint64N(3)}
	for range s.after {
		k.views = append(k.views, s.newView())
	}
	for _, v := range rng.Perm(len(s.after)) {
		if s.shaped[v] && len(k.shaped) < maxShaped && rng.IntN(5) > 0 {
			k.shaped = append(k.shaped, v)
		}
	}
	// Each number waits a random time, and the first to finish are taken.
	wait := map[number]float64{}
	for i := range len(s.after) * maxNumbers {
		if n := (number{i / maxNumbers, i % maxNumbers}); s.moves[n] > 0 {
			c := comparison{n, s.yardsticks(n)}
			wait[n] = rng.ExpFloat64() / float64(s.moves[n]*(1+2*min(len(c.yardsticks), 1)))
			k.compared = append(k.compared, c)
		}
	}
	slices.SortFunc(k.compared, func(a, b comparison) int { return cmp.Compare(wait[a.number], wait[b.number]) })
	k.compared = k.compared[:min(len(k.compared), 1+rng.IntN(3)/2)]
	return k
}

// portrait is what a sketcher sees of one actor.
type portrait struct {
	shape, standing uint64
	// age counts the changes of shape since the standing last changed. An actor
	// that goes on working while it is behind the others is worth a closer look.
	age   uint64
	trait uint64 // all of that, and the world's shapes
}

// sketch gives a portrait of each actor in state, or one of the world if there are none.
// before is the sketch of the state before, or nil.
func (k *sketcher) sketch(state eval.State, before []portrait) []portrait {
	view := func(v int) *view {
		k.look(&k.views[v], state[v])
		return &k.views[v]
	}
	world := len(k.actors)
	all := make([]portrait, world+1)
	for _, v := range k.shaped {
		for i, shape := range view(v).shapes {
			all[i].shape = scramble(all[i].shape + shape + 1)
		}
	}
	for _, c := range k.compared {
		numbers := view(c.variable).numbers[:world]
		for i := range numbers {
			own, standing := numbers[i][c.place], all[i].standing*2
			if len(c.yardsticks) == 0 && slices.ContainsFunc(numbers, func(n [maxNumbers]int64) bool { return n[c.place] > own }) {
				standing++
			}
			for _, y := range c.yardsticks {
				standing = standing*3 + uint64(1+cmp.Compare(own, view(y.variable).numbers[world][y.place]))
			}
			all[i].standing = standing
		}
	}
	common := scramble(all[world].shape)
	all = all[:max(world, 1)]
	for i := range all {
		p := &all[i]
		if before != nil && before[i].standing == p.standing {
			if p.age = before[i].age; before[i].shape != p.shape && p.age < k.maxAge {
				p.age++
			}
		}
		p.trait = common + scramble(p.shape+scramble(p.standing<<8+p.age))
	}
	return all
}
