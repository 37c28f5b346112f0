package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// In replay an expression such as [t EXCEPT ![k] = v] may make a changed copy of a variable
// with millions of entries. The copy is then a trie, which shares all but a path with the original.

// shares reports whether e may give a trie. A constant does not, since the model checker's code may read it too.
func (c Compiler) shares(e *ir.Expr) bool {
	return (c.frame.node != nil || c.m.Shares) && c.traits(e)&changeful != 0
}

// worthSharing reports whether a copy of v with this many entries changed should share the others.
func worthSharing(v value.Value, changes int) bool {
	return v.IsBig() || v.Kind() >= value.KindSeq && v.Len() > smallSeq && changes < v.Len()/8
}

// fork gives an owned trie that is equal to v. A table of strings cannot share its parts, so it becomes a trie for good.
func fork(v value.Value) value.Value {
	if asByteTable(v) != nil {
		*v.Lent() = trieOf(v)
	}
	if v.IsBig() {
		return lend(new(v.Big().Clone()))
	}
	return lend(new(value.Big(trieOf(v))))
}

// lend is the temporary value of a table.
func lend(b *value.Big) value.Value {
	if t, ok := (*b).(*trie); ok && t.isSet {
		return value.LendSet(b)
	}
	return value.Lend(b)
}

// copying compiles, for replay, the operators that give a changed copy of their operand. It gives nil for the others.
func (c Compiler) copying(e *ir.Expr) func() value.Value {
	if !c.shares(e) {
		return nil
	}
	kind := ir.EditMerge
	operands := e.Args
	switch e.Op {
	case ir.OpMerge:
		operands = []*ir.Expr{e.Args[1], e.Args[0]}
	case ir.OpAppend, ir.OpConcat, ir.OpRemove, ir.OpRemoveAll, ir.OpUnion:
		kind, _ = ir.EditOf(e.Op)
	default:
		return nil
	}
	base := c.Value(operands[0])
	change := c.Value(operands[1])
	a := c.m.arena
	ed := &Editor{Kind: kind, Arena: a, Expr: e}
	return func() value.Value {
		old := base.Get()
		x := change.Get()
		changes := 1
		if kind != ir.EditAppend && kind != ir.EditRemove && !x.IsInt() {
			changes = x.Len()
		}
		switch {
		case (kind == ir.EditUnion || kind == ir.EditMerge) && !x.IsInt() && !old.IsInt() && changes > old.Len() && worthSharing(x, old.Len()):
			return value.Keep(ed.beneath(fork(x), old))
		case worthSharing(old, changes):
			if !old.IsBig() {
				a.Bulk += old.Len()
			}
			return value.Keep(ed.Apply(fork(old), x, value.None))
		}
		return ed.copied(old, x)
	}
}

// copied is old after the edit, as a temporary value that shares no table with it.
func (ed *Editor) copied(old, x value.Value) value.Value {
	a := ed.Arena
	e := ed.Expr
	switch ed.Kind {
	case ir.EditMerge:
		return a.Merge(AsFunc(e, x), AsFunc(e, old))
	case ir.EditAppend:
		return a.Append(As(value.KindSeq, e, old), x)
	case ir.EditConcat:
		return concat(a, e, old, x)
	case ir.EditUnion:
		return a.Union(As(value.KindSet, e, old), As(value.KindSet, e, x))
	case ir.EditRemove:
		return a.Restrict(AsFunc(e, old), func(k value.Value) bool { return !value.Equal(k, x) })
	}
	keys := As(value.KindSet, e, x)
	return a.Restrict(AsFunc(e, old), func(k value.Value) bool { return !keys.Has(k) })
}

// beneath is large \cup small, or large @@ small.
func (ed *Editor) beneath(large, small value.Value) value.Value {
	if ed.Kind == ir.EditMerge {
		large = AsFunc(ed.Expr, large)
		small = ed.Arena.Restrict(AsFunc(ed.Expr, small), func(key value.Value) bool {
			_, taken := large.Get(key)
			return !taken
		})
	}
	return ed.Apply(large, small, value.None)
}

// exceptLarge is the EXCEPT of a function that is worth sharing.
func exceptLarge(a *value.Arena, f, key value.Value, change func(old value.Value) value.Value) value.Value {
	old, ok := f.Get(key)
	if !ok {
		return f
	}
	v := change(old)
	return value.Keep(put(a, fork(f), key, v))
}

// asSequence gives the trie of a sequence that is held in one, or nil.
func asSequence(v value.Value) *trie {
	if t := asTrie(v); t != nil && t.isSequence {
		return t
	}
	return nil
}

// sliceLarge is SubSeq of a sequence in a trie, within its bounds. It takes time for what it keeps or for what it drops, whichever is less.
// An owned sequence is cut in place if the caller gives it up.
func sliceLarge(s value.Value, from, to int64, givenUp bool) value.Value {
	if kept := to - from + 1; 2*kept <= int64(s.Len()) || kept <= smallFunc {
		items := make([]value.Value, kept)
		for i := range items {
			items[i], _ = s.Get(value.Int(from + int64(i)))
		}
		return value.Keep(new(value.Arena).Seq(items))
	}
	if !givenUp || !s.Temporary() {
		s = fork(s)
	}
	asTrie(s).keep(from, to)
	s = value.Lend(s.Lent())
	if givenUp {
		return s
	}
	return value.Keep(s)
}
