package walk

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"instep/internal/checker/explore"
	"instep/internal/front/value"
	"instep/internal/model/eval"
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

// actorSet is the actors of a model: the ids of its processes, or the values that its actions range over.
type actorSet struct {
	actors  []value.Value
	isActor map[uint64]bool // by digest
}

func (c *actorSet) newView() view {
	return view{value.None, make([]uint64, len(c.actors)+1), make([][maxNumbers]int64, len(c.actors)+1)}
}

// shape hashes v without its integers, and looks no more than depth collections deep.
func (c *actorSet) shape(v value.Value, depth int) uint64 {
	h := uint64(v.Kind())
	switch v.Kind() {
	case value.KindInt:
	case value.KindModel:
		if !c.isActor[v.Digest()] {
			h = v.Digest()
		}
	case value.KindSeq:
		if v.Len() > 0 && depth > 0 {
			h += explore.Scramble(c.shape(v.Items()[v.Len()-1], depth-1))
		}
	case value.KindSet, value.KindFunc:
		if depth == 0 || v.Len() > 16 {
			return h + uint64(min(v.Len(), 1))<<8
		}
		for i, x := range v.Items() {
			if v.Kind() == value.KindFunc && v.Key(i).Kind() == value.KindString {
				h += explore.Scramble(c.shape(x, depth-1) + uint64(i)<<32)
			} else {
				h += explore.Scramble(c.shape(x, depth-1))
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
func (c *actorSet) look(w *view, v value.Value) {
	if w.of == v {
		return
	}
	w.of = v
	clear(w.shapes)
	clear(w.numbers)
	world := len(c.actors)
	owned := false
	for i, actor := range c.actors {
		if v.Kind() == value.KindSet && v.Has(actor) {
			owned = true
		} else if v.IsFunc() {
			if x, ok := v.Get(actor); ok {
				w.shapes[i] = c.shape(x, 2)
				owned = true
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
	actorSet
	before, after []view
	shaped        []bool // for each variable, that its shapes change
	moves         map[number]int
	// echoes counts the times that the world's number changed to a value that some actor had in the other.
	echoes map[[2]number]int
}

func newSurvey(c actorSet, variables int) *survey {
	s := &survey{actorSet: c, shaped: make([]bool, variables), moves: map[number]int{}, echoes: map[[2]number]int{}}
	for range variables {
		s.before = append(s.before, c.newView())
		s.after = append(s.after, c.newView())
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

const maxReferences = 2

// references lists the world's numbers that take their values from the actors' number n.
func (s *survey) references(n number) (list []number) {
	for v := range s.after {
		for place := 0; place < maxNumbers && len(list) < maxReferences; place++ {
			y := number{v, place}
			if changes := s.echoes[[2]number{y, y}]; y != n && changes > 0 && 10*s.echoes[[2]number{y, n}] >= 9*changes {
				list = append(list, y)
			}
		}
	}
	return list
}

// extractor reduces a state to one feature for each actor: its shapes in some of the
// variables, and how a number or two of its own compare with their references or, failing
// those, with the other actors'. A feature does not say whose it is, so there are few in all.
type extractor struct {
	*actorSet
	views    []view
	shaped   []int // variables
	compared []comparison
	maxAge   uint64
}

type comparison struct {
	number
	references []number
}

// maxShaped bounds the variables whose shapes one extractor looks at.
const maxShaped = 8

// newExtractor draws what to look at. It prefers numbers that change often and have a reference.
func (s *survey) newExtractor(rng *rand.Rand) *extractor {
	x := &extractor{actorSet: &s.actorSet, maxAge: 2 + rng.Uint64N(3)}
	for range s.after {
		x.views = append(x.views, s.newView())
	}
	for _, v := range rng.Perm(len(s.after)) {
		if s.shaped[v] && len(x.shaped) < maxShaped && rng.IntN(5) > 0 {
			x.shaped = append(x.shaped, v)
		}
	}
	// Each number waits a random time, and the first to finish are taken.
	wait := map[number]float64{}
	for i := range len(s.after) * maxNumbers {
		if n := (number{i / maxNumbers, i % maxNumbers}); s.moves[n] > 0 {
			c := comparison{n, s.references(n)}
			wait[n] = rng.ExpFloat64() / float64(s.moves[n]*(1+2*min(len(c.references), 1)))
			x.compared = append(x.compared, c)
		}
	}
	slices.SortFunc(x.compared, func(a, b comparison) int { return cmp.Compare(wait[a.number], wait[b.number]) })
	x.compared = x.compared[:min(len(x.compared), 1+rng.IntN(3)/2)]
	return x
}

// summary is what an extractor sees of one actor.
type summary struct {
	shape, standing uint64
	// age counts the changes of shape since the standing last changed. An actor
	// that goes on working while it is behind the others is worth a closer look.
	age     uint64
	feature uint64 // all of that, and the world's shapes
}

// summarise gives a summary of each actor in state, or one of the world if there are none.
// before is the result for the state before, or nil.
func (x *extractor) summarise(state eval.State, before []summary) []summary {
	view := func(v int) *view {
		x.look(&x.views[v], state[v])
		return &x.views[v]
	}
	world := len(x.actors)
	all := make([]summary, world+1)
	for _, v := range x.shaped {
		for i, shape := range view(v).shapes {
			all[i].shape = explore.Scramble(all[i].shape + shape + 1)
		}
	}
	for _, c := range x.compared {
		numbers := view(c.variable).numbers[:world]
		for i := range numbers {
			own := numbers[i][c.place]
			standing := all[i].standing * 2
			if len(c.references) == 0 && slices.ContainsFunc(numbers, func(n [maxNumbers]int64) bool { return n[c.place] > own }) {
				standing++
			}
			for _, y := range c.references {
				standing = standing*3 + uint64(1+cmp.Compare(own, view(y.variable).numbers[world][y.place]))
			}
			all[i].standing = standing
		}
	}
	common := explore.Scramble(all[world].shape)
	all = all[:max(world, 1)]
	for i := range all {
		p := &all[i]
		if before != nil && before[i].standing == p.standing {
			p.age = before[i].age
			if before[i].shape != p.shape && p.age < x.maxAge {
				p.age++
			}
		}
		p.feature = common + explore.Scramble(p.shape+explore.Scramble(p.standing<<8+p.age))
	}
	return all
}
