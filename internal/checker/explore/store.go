package explore

import (
	"slices"
	"sync"

	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// maxParts is the largest domain whose function is stored key by key.
const maxParts = 128

// store turns states into vectors of small numbers, one for each slot. A slot
// is a variable or, for a variable that starts as a small function, one of its
// keys. Each slot numbers the values that it has held.
//
// A state's fingerprint is the sum of its slots' hashes, so a step changes it by
// an amount that depends only on what the step changed. With symmetry there is
// one such sum for each permutation, and the fingerprint is the least.
type store struct {
	vars  []variable
	slots []slot
	perms []value.Value // the symmetry group, without the identity
	zeros []uint64      // one for each of perms
}

// variable has the slots from first up to end. domain is None unless it is stored key by key.
type variable struct {
	first, end int
	domain     value.Value
	hidden     bool // the VIEW leaves it out, so its hashes are 0
}

type slot struct {
	variable int
	key      value.Value
	entries  list[entry]
	ids      table // from a value's digest to its number plus one
	mu       sync.Mutex
}

type entry struct {
	value value.Value
	// whole says that the variable has left its first domain. All its slots then hold all of it.
	whole  bool
	hash   uint64
	images *[]uint64 // hash under each of the store's perms
}

// change gives a slot another value.
type change struct{ slot, id uint32 }

func newStore(first eval.State, perms []value.Value, viewed []bool) *store {
	st := &store{perms: perms, zeros: make([]uint64, len(perms))}
	var arena value.Arena
	for i, v := range first {
		keys := []value.Value{value.None}
		domain := value.None
		if v.IsFunc() && v.Len() > 0 && v.Len() <= maxParts {
			d := value.Keep(arena.Domain(v))
			if !slices.ContainsFunc(perms, func(p value.Value) bool { return !value.Equal(d, arena.Permute(d, p)) }) {
				keys = d.Items()
				domain = d
			}
		}
		st.vars = append(st.vars, variable{first: len(st.slots), end: len(st.slots) + len(keys), domain: domain, hidden: !viewed[i]})
		for _, key := range keys {
			st.slots = append(st.slots, slot{variable: i, key: key})
		}
	}
	im := &imager{perms: perms}
	for i := range st.slots {
		st.number(i, value.None, false, im) // so that a vector of zeros is a state without values
	}
	return st
}

// number gives the number of v in slot i.
func (st *store) number(i int, v value.Value, whole bool, im *imager) uint32 {
	s := &st.slots[i]
	key := slotDigest(v.Digest(), whole)
	if id := s.ids.get(key); id != 0 {
		return uint32(id - 1)
	}
	e := st.newEntry(s, value.Keep(v), whole, im)
	s.mu.Lock()
	defer s.mu.Unlock()
	if id := s.ids.get(key); id != 0 {
		return uint32(id - 1)
	}
	id := s.entries.add(e)
	s.ids.put(key, uint64(id)+1)
	return id
}

// slotDigest tells a whole variable from a part of one that has the same digest.
func slotDigest(digest uint64, whole bool) uint64 {
	if whole {
		return Scramble(digest + 1)
	}
	return digest
}

func (st *store) newEntry(s *slot, v value.Value, whole bool, im *imager) entry {
	e := entry{value: v, whole: whole}
	if st.vars[s.variable].hidden {
		e.images = &st.zeros
		return e
	}
	seed := Scramble(uint64(s.variable) + 1)
	hash := func(key, v uint64) uint64 { return Scramble(Scramble(seed+key) + slotDigest(v, whole)) }
	key := s.key.Digest()
	own := v.Digest()
	e.hash = hash(key, own)
	if len(st.perms) > 0 {
		keys := im.images(s.key)
		values := im.images(v)
		images := make([]uint64, len(st.perms))
		for p := range images {
			images[p] = hash(imageAt(keys, p, key), imageAt(values, p, own))
		}
		e.images = &images
	}
	return e
}

func (st *store) entry(slot, id uint32) *entry { return st.slots[slot].entries.at(id) }

// vector is one state, which a worker edits in place.
type vector struct {
	*store
	ids    []uint32
	hash   uint64
	images []uint64 // hash under each permutation

	// The evaluator's form of the state is made only when it is asked for.
	state   eval.State
	built   []uint32 // the ids that state has
	current bool     // built is ids
	rooms   []*value.Arena
	scratch *value.Arena
	imager  imager
}

func (st *store) vector() *vector {
	v := &vector{store: st, ids: make([]uint32, len(st.slots)), built: make([]uint32, len(st.slots)),
		images: make([]uint64, len(st.perms)), scratch: value.NewArena(1 << 14), imager: imager{perms: st.perms}}
	for _, x := range st.vars {
		v.state = append(v.state, value.None)
		v.rooms = append(v.rooms, value.NewArena(x.end-x.first+1))
	}
	for i := range st.slots {
		e := st.entry(uint32(i), 0)
		v.hash += e.hash
		for j := range v.images {
			v.images[j] += (*e.images)[j]
		}
	}
	return v
}

// set changes a slot, and the fingerprint with it.
func (v *vector) set(c change) {
	from := v.entry(c.slot, v.ids[c.slot])
	to := v.entry(c.slot, c.id)
	v.hash += to.hash - from.hash
	if to.images != nil {
		addDifference(v.images, *to.images, *from.images)
	}
	v.ids[c.slot] = c.id
	v.current = false
}

func addDifference(sums, plus, minus []uint64) {
	plus = plus[:len(sums)]
	minus = minus[:len(sums)]
	for i := range sums {
		sums[i] += plus[i] - minus[i]
	}
}

// become makes v the state from, with changes. It leaves v's fingerprint stale.
func (v *vector) become(from *vector, changes []change) {
	v.current = false
	copy(v.ids, from.ids)
	for _, c := range changes {
		v.ids[c.slot] = c.id
	}
}

// values gives the evaluator's form of v, which is good until v changes.
func (v *vector) values() eval.State {
	if v.current {
		return v.state
	}
	v.current = true
	for i := 0; i < len(v.ids); i++ {
		if v.ids[i] == v.built[i] {
			continue
		}
		n := v.slots[i].variable
		x := &v.vars[n]
		if e := v.entry(uint32(i), v.ids[i]); e.whole || x.domain.IsNone() || v.ids[i] == 0 {
			v.state[n] = e.value
		} else {
			v.rooms[n].Release(0)
			f, items := v.rooms[n].NewFunc(x.domain)
			for j := range items {
				items[j] = v.entry(uint32(x.first+j), v.ids[x.first+j]).value
			}
			v.state[n] = f
		}
		copy(v.built[x.first:x.end], v.ids[x.first:x.end])
		i = x.end - 1
	}
	return v.state
}

// diff appends the changes that lead from v to next. v.values must be up to date.
func (v *vector) diff(changes []change, next eval.State) []change {
	note := func(slot int, x value.Value, whole bool) {
		if id := v.number(slot, x, whole, &v.imager); id != v.ids[slot] {
			changes = append(changes, change{uint32(slot), id})
		}
	}
	for n, x := range next {
		if x == v.state[n] {
			continue
		}
		at := &v.vars[n]
		mark := v.scratch.Mark()
		switch {
		case at.domain.IsNone():
			note(at.first, x, false)
		case x.IsFunc() && x.Len() == at.domain.Len() && value.Equal(v.scratch.Domain(x), at.domain):
			for j, item := range x.Items() {
				if e := v.entry(uint32(at.first+j), v.ids[at.first+j]); e.whole || e.value != item {
					note(at.first+j, item, false)
				}
			}
		default:
			x = value.Keep(x)
			for slot := at.first; slot < at.end; slot++ {
				note(slot, x, true)
			}
		}
		v.scratch.Release(mark)
	}
	return changes
}

// load makes v the state s.
func (v *vector) load(s eval.State) {
	v.values()
	for _, c := range v.diff(nil, s) {
		v.set(c)
	}
}
