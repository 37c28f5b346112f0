package mixed

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file takes a write apart into leaves, which together say all of it, and finds what a step has in the place of each.

// leaf is one fact about a write.
type leaf struct {
	write
	kind leafKind
	path []value.Value // the keys that lead to it in the written value. None stands for a member of a set.
	name string        // of its place. A key, or one of several members, goes by its value, since it has no position.
	held value.Value
}

type leafKind uint64

const (
	aValue  leafKind = iota // a scalar or an empty collection
	aKey                    // one of the function at the path
	aLength                 // of the sequence at the path
	theKeys                 // that lead to the place of the write
)

// in is the same leaf of another write.
func (l leaf) in(other write) leaf {
	l.write = other
	return l
}

// origin says where a leaf comes from. The old version's step starts from the same state, so for it only this step counts.
func (l leaf) origin(on basis) origin {
	from := l.provenance
	if on == oldStep {
		from = *l.inStep
	}
	digest := hashOf("", uint64(l.kind), uint64(on))
	for _, key := range l.path {
		if digest = hashOf("", digest); !key.IsNone() {
			digest += key.Digest()
		}
	}
	if _, isKnown := l.origins[digest]; !isKnown {
		l.origins[digest] = from.originAt(l.path, l.kind)
	}
	return l.origins[digest]
}

// leavesOf lists those of a write.
func (w *witness) leavesOf(one write) []leaf {
	leaves := w.leavesIn(one.whole, leaf{write: one}, false)
	if one.manner == touching || one.manner == extending { // an empty one adds nothing
		leaves = slices.DeleteFunc(leaves, func(l leaf) bool { return l.path == nil && l.kind == aValue })
	}
	if len(one.at) > 0 {
		leaves = append(leaves, leaf{write: one, kind: theKeys, name: "[the keys]"})
	}
	return leaves
}

// leavesIn lists the leaves of v, which is within another.
func (w *witness) leavesIn(v value.Value, outer leaf, isAmongOthers bool) (leaves []leaf) {
	add := func(kind leafKind, name string, held value.Value) {
		if isAmongOthers || kind == aKey {
			name += " = " + held.String()
		}
		leaves = append(leaves, leaf{outer.write, kind, outer.path, outer.name + name, held})
	}
	isSet := v.Kind() == value.KindSet
	if !isSet && !v.IsFunc() || v.Len() == 0 {
		add(aValue, "", v)
		return leaves
	}
	hasLength := v.Kind() == value.KindSeq && (outer.path != nil || outer.manner != touching)
	if hasLength {
		add(aLength, "[the length]", value.Int(int64(v.Len())))
	}
	for i, item := range v.Items() {
		key, name := value.None, "[a member]"
		if !isSet {
			key, name = v.Key(i), "["+v.Key(i).String()+"]"
		}
		if !isSet && !hasLength && (key.Kind() != value.KindString || !w.isField[key.Text()]) {
			add(aKey, "[a key]", key)
		}
		inner := leaf{write: outer.write, path: append(slices.Clip(outer.path), key), name: outer.name + name}
		leaves = append(leaves, w.leavesIn(item, inner, isAmongOthers || isSet && v.Len() > 1)...)
	}
	return leaves
}

// fieldsOf gives the names of the fields that a design's records are made with.
func fieldsOf(design *ir.Design) map[string]bool {
	fields := map[string]bool{}
	note := func(e *ir.Expr) {
		if e.Op == ir.OpRecord {
			for _, name := range e.Names {
				fields[name] = true
			}
		}
	}
	for _, v := range design.Vars {
		ir.Reach(note, v.Init)
	}
	for _, p := range design.Processes {
		for _, step := range p.Steps {
			ir.WalkModels(step.Body, func(s ir.Stmt) {
				for _, e := range operandsOf(s) {
					ir.Reach(note, *e)
				}
			})
		}
	}
	return fields
}

// addedBy lists the items that some writes add to the place of another, in order.
func addedBy(writes []write, beside write) (items []value.Value) {
	for _, one := range writes {
		switch {
		case !one.isBeside(beside):
		case one.manner == appending:
			items = append(items, one.whole)
		case one.manner == extending:
			items = append(items, one.whole.Items()...)
		}
	}
	return items
}

// has reports whether a leaf is true of what r leaves. A new item goes by its position among those that the step adds.
func (r result) has(l leaf, self value.Value) bool {
	switch {
	case l.kind == theKeys:
		return slices.ContainsFunc(r.writes, l.isBeside)
	case l.manner == replacing || l.manner == touching:
		return l.isIn(ownPart(r.state, l.variable, self), slices.Concat(l.at, l.path))
	}
	added, position, path := addedBy(r.writes, l.write), l.offset, l.path
	if l.manner == extending && path == nil {
		return len(added) == l.offset+l.whole.Len()
	}
	if l.manner == extending {
		position, path = position+l.whole.Index(path[0]), path[1:]
	}
	return position < len(added) && l.isIn(added[position], path)
}

// isIn reports whether v has the leaf at a path. The members of a function are its keys.
func (l leaf) isIn(v value.Value, path []value.Value) bool {
	switch {
	case len(path) == 0 && l.kind == aKey:
		return leaf{held: l.held}.isIn(v, []value.Value{value.None})
	case len(path) == 0 && l.kind == aLength:
		return v.IsFunc() && int64(v.Len()) == l.held.Int()
	case len(path) == 0:
		return alike(v, l.held)
	case !v.IsFunc() && (v.Kind() != value.KindSet || !path[0].IsNone()):
		return false
	}
	for i, item := range v.Items() {
		if v.IsFunc() && path[0].IsNone() {
			item = v.Key(i)
		}
		if (path[0].IsNone() || alike(v.Key(i), path[0])) && l.isIn(item, path[1:]) {
			return true
		}
	}
	return false
}
