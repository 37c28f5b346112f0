package lower

import (
	"slices"
	"strconv"
	"strings"

	"instep/internal/front/ir"
)

// paths says where in a value a watched function may lie, or its domain, or what is made from those by adding and removing keys.
// Each is a list of keys with a slash after each, so "" is the value itself. They are sorted.
type paths []string

const (
	anyKey = "*"
	// deepestPath keeps the paths of a recursion finite.
	deepestPath = 6
)

func joined(all ...paths) paths {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(all...))))
}

func (p paths) isWatched() bool { return slices.Contains(p, "") }

// under is for a value that has p's value at a key.
func (p paths) under(key string) (outer paths) {
	for _, path := range p {
		if strings.Count(path, "/") < deepestPath {
			outer = append(outer, key+"/"+path)
		}
	}
	return joined(outer)
}

// at is for what p's value has at a key.
func (p paths) at(key string) (inner paths) {
	for _, path := range p {
		if first, rest, has := strings.Cut(path, "/"); has && (first == key || first == anyKey || key == anyKey) {
			inner = append(inner, rest)
		}
	}
	return joined(inner)
}

// keyOf is the key that an expression is, in a path.
func keyOf(e *ir.Expr) string {
	switch {
	case e.Op == ir.OpInt:
		return strconv.FormatInt(e.Int, 10)
	case e.Op == ir.OpString && !strings.Contains(e.Str, "/"):
		return e.Str
	}
	return anyKey
}

// pathsOf gives the paths of an expression that is no name and no call, from those of its operands and of its binders' sets.
func pathsOf(e *ir.Expr, args, sets []paths) (p paths) {
	switch e.Op {
	case ir.OpApply:
		return args[0].at(keyOf(e.Args[1]))
	case ir.OpRecord:
		for i, name := range e.Names {
			p = joined(p, args[i].under(name))
		}
	case ir.OpTuple:
		for i := range args {
			p = joined(p, args[i].under(strconv.Itoa(i+1)))
		}
	case ir.OpExcept:
		p = args[1]
		for _, key := range slices.Backward(e.Args[2:]) {
			p = p.under(keyOf(key))
		}
		return joined(args[0], p)
	case ir.OpIf, ir.OpCase, ir.OpMerge, ir.OpUnion:
		return joined(args...)
	case ir.OpRemove, ir.OpRemoveAll, ir.OpMinus, ir.OpBucket:
		return args[0]
	case ir.OpDomain:
		if args[0].isWatched() {
			return paths{""}
		}
	case ir.OpFilter:
		return sets[0]
	case ir.OpFunc:
		if len(sets) == 1 && sets[0].isWatched() {
			p = paths{""}
		}
		return joined(p, args[0].under(anyKey))
	case ir.OpSet, ir.OpMap:
		return joined(args...).under(anyKey)
	case ir.OpPair:
		return args[1].under(keyOf(e.Args[0]))
	case ir.OpAppend:
		return joined(args[0], args[1].under(anyKey))
	case ir.OpConcat, ir.OpTail, ir.OpSubSeq, ir.OpSelectSeq, ir.OpInOrder:
		return joined(args...).at(anyKey).under(anyKey)
	case ir.OpHead:
		return args[0].at("1")
	case ir.OpChoose:
		return sets[0].at(anyKey)
	}
	return p
}
