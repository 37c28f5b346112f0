package explore

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/runtime/digest"
)

// maxPermutations bounds the symmetry group: eight interchangeable values.
const maxPermutations = 40320

// symmetry gives the group that the configuration's permutations generate, without the identity.
func (m *model) symmetry() ([]value.Value, error) {
	e := m.design.Model.Symmetry
	if e == nil {
		return nil, nil
	}
	given, err := m.constantSet(eval.Term{Expr: e})
	if err != nil {
		return nil, err
	}
	var arena value.Arena
	moved := value.EmptySet
	for _, p := range given {
		if !p.IsFunc() || !value.Equal(arena.Domain(p), arena.Set(slices.Clone(p.Items()))) ||
			slices.ContainsFunc(p.Items(), func(x value.Value) bool { return x.Kind() != value.KindModel }) {
			return nil, diag.Errorf(position(eval.Term{Expr: e}), "symmetry needs permutations of model values, and %s is not one", p.Brief(80))
		}
		moved = arena.Union(moved, arena.Domain(p))
	}
	group := []value.Value{value.Func(moved.Items(), moved.Items())}
	known := map[uint64]bool{group[0].Digest(): true}
	var generators []value.Value
	times := func(p, q value.Value) value.Value {
		return value.Func(moved.Items(), arena.Permute(arena.Seq(p.Items()), q).Items())
	}
	for _, g := range given {
		if known[times(group[0], g).Digest()] {
			continue
		}
		generators = append(generators, g)
		for i := 0; i < len(group); i++ {
			for _, g := range generators {
				if p := times(group[i], g); !known[p.Digest()] {
					known[p.Digest()] = true
					group = append(group, p)
				}
			}
			if len(group) > maxPermutations {
				return nil, diag.Errorf(position(eval.Term{Expr: e}), "the symmetry has more than %d permutations", maxPermutations)
			}
		}
	}
	return group[1:], nil
}

// imagerWords bounds what one imager remembers.
const imagerWords = 1 << 21

// imager finds the digests that a value would have under each permutation, without permuting it.
// A collection's digest is a sum over its items, so its images follow from theirs, and
// most items, such as the messages in a set, have been seen before. It belongs to one goroutine.
type imager struct {
	perms []value.Value
	// known has the images of values by their digests. They are nil for a value that no permutation changes.
	known map[uint64][]uint64
	words int // in known
}

// images gives v's digest under each permutation, or nil if those are all v's own. The caller must not change them.
func (im *imager) images(v value.Value) []uint64 {
	if v.Kind() != value.KindModel && v.Kind() < value.KindSeq {
		return nil
	}
	key := v.Digest()
	images, ok := im.known[key]
	if ok {
		return images
	}
	if v.Kind() == value.KindModel {
		images = im.ofName(v)
	} else {
		images = im.ofCollection(v.Plain())
	}
	im.words += len(images) + 8
	if im.known == nil || im.words > imagerWords {
		im.known = map[uint64][]uint64{}
		im.words = 0
	}
	im.known[key] = images
	return images
}

func (im *imager) ofName(name value.Value) []uint64 {
	if _, moved := im.perms[0].Get(name); !moved {
		return nil
	}
	images := make([]uint64, len(im.perms))
	for i, p := range im.perms {
		other, _ := p.Get(name)
		images[i] = other.Digest()
	}
	return images
}

// ofCollection starts from v's own digest, and corrects it for each item that a permutation changes.
func (im *imager) ofCollection(v value.Value) (images []uint64) {
	for i, item := range v.Items() {
		var keys []uint64
		if v.Kind() == value.KindFunc {
			keys = im.images(v.Key(i))
		}
		items := im.images(item)
		if keys == nil && items == nil {
			continue
		} else if images == nil {
			images = slices.Repeat([]uint64{v.Digest()}, len(im.perms))
		}
		if v.Kind() == value.KindSet {
			own := digest.Member(item.Digest())
			for p, image := range items {
				images[p] += digest.Member(image) - own
			}
			continue
		}
		key := v.Key(i).Digest()
		x := item.Digest()
		own := digest.Entry(key, x)
		for p := range images {
			images[p] += digest.Entry(imageAt(keys, p, key), imageAt(items, p, x)) - own
		}
	}
	return images
}

// imageAt is images[p], or own if there are none.
func imageAt(images []uint64, p int, own uint64) uint64 {
	if images == nil {
		return own
	}
	return images[p]
}

// least is the least digest of v under the permutations and the identity.
func (im *imager) least(v value.Value) uint64 {
	if len(im.perms) == 0 {
		return v.Digest()
	}
	least := v.Digest()
	for _, image := range im.images(v) {
		least = min(least, image)
	}
	return least
}

// viewedVars marks the variables that tell states apart. It reports false, and marks them all,
// if the configuration's VIEW is more than a tuple of variables and so must be evaluated.
func (m *model) viewedVars() (viewed []bool, plain bool) {
	viewed = make([]bool, len(m.design.Vars))
	var mark func(eval.Term) bool
	mark = func(t eval.Term) bool {
		t = unfold(t)
		if t.Expr.Op == ir.OpVar {
			viewed[t.Expr.Var.Index] = true
			return true
		}
		return t.Expr.Op == ir.OpTuple && !slices.ContainsFunc(t.Expr.Args, func(e *ir.Expr) bool { return !mark(t.Sub(e)) })
	}
	view := m.design.Model.View
	if view != nil && mark(eval.Term{Expr: view}) {
		return viewed, true
	}
	return slices.Repeat([]bool{true}, len(viewed)), view == nil
}
