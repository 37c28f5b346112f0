package mixed

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// The tracer takes all items of a computed sequence for one. But an item that no edit goes into can never be seen to
// differ, as the cursor and the keys of a page of changed balances cannot. This file tells such items from the others.

// These are keys of an influence that byKeys gives.
const (
	andLater = "+"        // after a position, it stands for all later ones too
	itsSize  = "(length)" // of a sequence whose first items are there in any case
)

// firstKeys is how many keys are told apart in a function on a range that has no fixed end.
const firstKeys = 16

// mostParts bounds the work on one value, since nested functions multiply their keys. A function that would need more is taken whole.
const mostParts = 1 << 14

// finely is byKeys for all of a statement's value.
func (t *tracer) finely(e *ir.Expr) influence {
	t.partsLeft = mostParts
	return t.byKeys(e)
}

// byKeys gives the influence on e, in which an item has none of the operands and arms that its key rules out.
func (t *tracer) byKeys(e *ir.Expr) (f influence) {
	all := t.of(e)
	if all.choices() == noEdits {
		return all
	}
	switch {
	case isSum(e):
		return t.byKeys(e.Args[0]).and(t.byKeys(e.Args[1]))
	case isConditional(e) && len(e.Args) == 3 && t.keying.form(e.Args[0]).value.Kind() == value.KindBool:
		return t.byKeys(e.Args[2-count(t.keying.form(e.Args[0]).value.Bool())])
	case e.Op == ir.OpLet:
		return t.byKeys(e.Args[0])
	case e.Op == ir.OpBound && t.finer[e.Bound] != nil && len(e.Args) == 0:
		return t.finer[e.Bound]
	case e.Op == ir.OpCall && t.hasPlainBody(e.Def):
		return t.callByKeys(e)
	case e.Op == ir.OpConcat && e.Args[0].Op == ir.OpTuple && len(e.Args[0].Args) > 0:
		return t.byKeys(e.Args[0]).and(t.byKeys(e.Args[1]).behind(int64(len(e.Args[0].Args))))
	case e.Op == ir.OpFunc && len(e.Binders) == 1 && len(e.Binders[0].Names) == 1:
		return t.functionByKeys(e, all)
	case e.Op != ir.OpRecord && e.Op != ir.OpTuple:
		return all
	}
	for i, part := range e.Args {
		f = f.and(t.byKeys(part).under(keyOfPart(e, i)))
	}
	return f
}

// hasPlainBody reports whether d is a function of values, whose text says all of it.
func (t *tracer) hasPlainBody(d *ir.Def) bool {
	_, isEdit := t.asks[d]
	return !isEdit && !d.Recursive && !slices.ContainsFunc(d.Params, func(param *ir.Bound) bool { return param.Arity > 0 })
}

func (t *tracer) callByKeys(e *ir.Expr) influence {
	var finer []influence
	for _, arg := range e.Args {
		finer = append(finer, t.byKeys(arg))
	}
	for i, arg := range t.keying.forms(e.Args) {
		param := e.Def.Params[i]
		t.finer[param] = finer[i]
		defer delete(t.finer, param)
		defer t.keying.bind(param, arg)()
	}
	defer t.enter(e, t.route, t.onOperands(e))()
	return t.byKeys(e.Def.Body)
}

// functionByKeys tries the first keys of a function on a range. all is the influence on it, whatever the key.
func (t *tracer) functionByKeys(e *ir.Expr, all influence) influence {
	keys := t.keying.form(e.Binders[0].Set)
	if keys.op != ir.OpRange || !keys.parts[0].value.IsInt() {
		return all
	}
	var f influence
	first, tried := keys.parts[0].value.Int(), int64(firstKeys)
	if last := keys.parts[1].value; last.IsInt() && uint64(last.Int()-first) < mostProducts {
		tried = last.Int() - first + 1
	} else {
		f = t.of(e.Binders[0].Set).whole().and(all.item().under(fmt.Sprint(atPosition, first+tried, andLater)))
	}
	for i := range tried {
		key := value.Int(first + i)
		unbind := t.keying.bind(e.Binders[0].Names[0], known(key))
		item := t.byKeys(e.Args[0])
		unbind()
		t.partsLeft -= 1 + len(item)
		if t.partsLeft < 0 {
			return all
		}
		f = f.and(item.under(partOf(key)))
	}
	return f
}

// behind is the influence on a sequence that has n other items, and then those of one with the influence f.
func (f influence) behind(n int64) influence {
	moved := f.renamed(func(part string) (string, bool) {
		key, inner, _ := strings.Cut(part, ".")
		position, tail, ok := positionIn(key)
		if !ok {
			position, tail = 1, andLater
		}
		return fmt.Sprint(atPosition, position+n, tail, ".", inner), key != itsSize
	})
	return moved.and(f.outline().and(f.onItself()).under(itsSize))
}

// onItself is the influence on all of a value, or on its length.
func (f influence) onItself() influence {
	return f.renamed(func(part string) (string, bool) { return "", part == "" || part == itsSize+"." })
}

// positionIn takes a key apart that is a position. tail is andLater or empty.
func positionIn(key string) (position int64, tail string, ok bool) {
	digits, ok := strings.CutPrefix(strings.TrimSuffix(key, andLater), atPosition)
	position, err := strconv.ParseInt(digits, 10, 64)
	return position, key[len(strings.TrimSuffix(key, andLater)):], ok && err == nil
}

// spans reports whether one key stands for all positions from some one on, and another is among those.
func spans(span, key string) bool {
	if !strings.HasSuffix(span, andLater) {
		return false
	}
	first, _, isSpan := positionIn(span)
	position, _, isPosition := positionIn(key)
	return isSpan && isPosition && position >= first
}

// keyOfPart is the key of an operand of a record or a tuple.
func keyOfPart(e *ir.Expr, i int) string {
	if e.Op == ir.OpRecord {
		return e.Names[i]
	}
	return fmt.Sprint(atPosition, i+1)
}
