package plain

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file says which keys a variable has. Nodes that hold parts of a function agree on its keys only if no step
// changes them, so a step is taken to change them unless a rule here shows that it does not.

// loosen notes that a step may change the keys of the part at path, and so those of all the parts in it.
func (a *analysis) loosen(pos diag.Pos, path []closure) {
	if len(path) < a.loose {
		a.loose = len(path)
		a.loosened = a.claimAt(pos, path, true).pos
	}
}

// keysOf is the set of the keys of a function that c builds.
func (a *analysis) keysOf(c closure) *ir.Expr {
	keys := operation(ir.OpSet)
	switch c.Op {
	case ir.OpPair:
		key := c.arg(0).follow()
		if chosen := key.env.find(key.Bound); key.Op == ir.OpBound && chosen != nil && chosen.among.Expr != nil {
			return a.setOf(chosen.among) // the key is one of these, and only addsNoKey asks about a pair
		}
		keys.Args = append(keys.Args, key.term(a.known))
	case ir.OpRecord, ir.OpTuple:
		for i := range c.Args {
			keys.Args = append(keys.Args, keyAt(c.Expr, i))
		}
	default:
		keys = operation(ir.OpProduct)
		for _, b := range c.Binders {
			keys.Args = append(keys.Args, a.setOf(closure{b.Set, c.env}))
		}
		if len(keys.Args) == 1 {
			return keys.Args[0]
		}
	}
	return keys
}

// setOf is a set as a term, with the initial value in the place of each variable in it that cannot change the set.
func (a *analysis) setOf(set closure) *ir.Expr {
	if f := set.follow(); f.Op == ir.OpDomain {
		if of := f.arg(0).follow(); of.Op == ir.OpVar && a.keepsItsKeys(of.Var) && a.first(of.Var).IsFunc() {
			return operation(ir.OpDomain, literal(a.first(of.Var)))
		}
	}
	if own := set.follow(); own.Op == ir.OpOwn && own.Var.Own != nil && a.isConstant(own.Var) {
		return own.Var.Own
	}
	term := set.term(a.known)
	for _, v := range ir.Mentions(term) {
		if a.isConstant(v) {
			term = a.lowered(a.Replace(term, v, a.firstValue(v), nil))
		}
	}
	return term
}

// keepsItsKeys reports whether v is known to have the same keys for ever.
func (a *analysis) keepsItsKeys(v *ir.Var) bool {
	if v == a.v {
		return a.fixed > 0 && v.Init != nil
	}
	if b := find(a.boxes, func(b *mailbox) bool { return b.v == v }); b != nil {
		return b.fixed > 0
	}
	if _, isMailbox := a.Mailboxes[v.Name]; isMailbox || !isGlobal(v) || !hasOneStart(v) || a.isUsedByArchetype(v) || slices.Contains(a.asked, v) {
		return false
	}
	a.asked = append(a.asked, v)
	defer func() { a.asked = a.asked[:len(a.asked)-1] }()
	return a.usageOf(v, nil, unlimited).fixed > 0
}

// hasOneStart reports whether v's initial value is a constant.
func hasOneStart(v *ir.Var) bool { return !v.InitIn && len(ir.Mentions(v.Init)) == 0 }

// isConstant reports whether v is a global or a process's variable with one initial value, which no step assigns.
func (d *design) isConstant(v *ir.Var) bool {
	return (isGlobal(v) || v.Process != nil) && hasOneStart(v) && !slices.ContainsFunc(d.Design.Processes, func(p *ir.Process) bool {
		return slices.ContainsFunc(p.Steps, func(s *ir.Step) bool { return assigns(s, v) })
	})
}

// keyAt is the key of the i-th operand of a record or a tuple.
func keyAt(e *ir.Expr, i int) *ir.Expr {
	if e.Op == ir.OpRecord {
		return literal(value.String(e.Names[i]))
	}
	return number(i + 1)
}

// keepsKeys reports whether the function that c builds has just the keys of the part at path.
func (a *analysis) keepsKeys(c closure, path []closure) bool {
	return a.isOverDomain(c, path) || a.comparesWithKeys(a.keysOf(c), ir.OpEq, path)
}

// addsNoKey reports whether the part at path has each key of the function that c builds.
func (a *analysis) addsNoKey(c closure, path []closure) bool {
	return a.isOverDomain(c, path) || a.needsOldValues(c, path) || a.comparesWithKeys(a.keysOf(c), ir.OpSubsetEq, path)
}

// needsOldValues reports whether each value of the function that c builds is made from the old one at its key.
func (a *analysis) needsOldValues(c closure, path []closure) bool {
	var key, made closure
	switch {
	case c.Op == ir.OpPair:
		key, made = c.arg(0), c.arg(1)
	case bindsOneName(c):
		key, made = closure{named(c.Binders[0].Names[0]), c.env}, c.arg(0)
	default:
		return false
	}
	for ; ; made = made.arg(0) {
		made = made.follow()
		if made.Op == ir.OpApply && a.isAt(made, append(slices.Clip(path), key)) {
			return true
		} else if !slices.Contains([]ir.Op{ir.OpTail, ir.OpSubSeq, ir.OpSelectSeq, ir.OpAppend, ir.OpConcat, ir.OpMinus, ir.OpUnion, ir.OpAdd, ir.OpSub}, made.Op) {
			return false
		}
	}
}

// isOverDomain reports whether c is [k \in DOMAIN part |-> ...], for the part at path.
func (a *analysis) isOverDomain(c closure, path []closure) bool {
	if len(c.Binders) != 1 {
		return false
	}
	set := closure{c.Binders[0].Set, c.env}.follow()
	return set.Op == ir.OpDomain && a.isAt(set.arg(0), path)
}

// comparesWithKeys reports whether a set is equal to, or a subset of, the keys of each part that path may lead to.
func (a *analysis) comparesWithKeys(set *ir.Expr, relation ir.Op, path []closure) bool {
	parts, ok := a.fixedParts(len(path))
	if !ok {
		return false
	}
	keys := a.claimAt(diag.Pos{}, path, false).keys
	for _, in := range a.instancesOf(a.process) {
		reach := a.patternsIn(in, keys)
		for _, part := range parts {
			if !meet(reach, exactly(tuple(part.path)).parts) {
				continue
			}
			test := &ir.Def{Name: "Test", Body: operation(relation, set, operation(ir.OpDomain, literal(part.value)))}
			call := &ir.Expr{Op: ir.OpCall, Def: test}
			bindNames(call, named(a.process.Self), in.id)
			for i, key := range keys {
				bindNames(call, key, part.path[i])
			}
			if !value.Equal(a.valueIn(in, call), value.True) {
				return false
			}
		}
	}
	return true
}

// bindNames gives a call a parameter for each name of which key is made, with what the name is if key is v.
func bindNames(call, key *ir.Expr, v value.Value) {
	switch {
	case key.Op == ir.OpBound && !slices.Contains(call.Def.Params, key.Bound):
		call.Def.Params = append(call.Def.Params, key.Bound)
		call.Args = append(call.Args, literal(v))
	case key.Op == ir.OpTuple && v.Kind() == value.KindSeq && v.Len() == len(key.Args):
		for i, item := range v.Items() {
			bindNames(call, key.Args[i], item)
		}
	}
}

// hasKeysOfLength reports whether each key at a level of the variable is always a tuple of that length.
func (a *analysis) hasKeysOfLength(level, length int) bool {
	parts, ok := a.fixedParts(level)
	for _, part := range parts {
		for i := range part.value.Len() {
			key := part.value.Key(i)
			ok = ok && key.Kind() == value.KindSeq && key.Len() == length
		}
	}
	return ok
}

// initialPart is a function within the variable's initial value.
type initialPart struct {
	path  []value.Value
	value value.Value
}

// fixedParts lists the parts at a level of the variable, if all are functions that keep the keys with which they start.
func (a *analysis) fixedParts(level int) ([]initialPart, bool) {
	if level >= a.fixed {
		return nil, false
	}
	parts := []initialPart{{value: a.initial()}}
	for ; !slices.ContainsFunc(parts, func(p initialPart) bool { return !p.value.IsFunc() }); level-- {
		if level == 0 {
			return parts, true
		}
		var inner []initialPart
		for _, p := range parts {
			for i, item := range p.value.Items() {
				inner = append(inner, initialPart{append(slices.Clip(p.path), value.Keep(p.value.Key(i))), item})
			}
		}
		parts = inner
	}
	return nil, false
}
