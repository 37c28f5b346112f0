package ir

import "slices"

// LooksAt is Reaches, but passes over the variables that an UNCHANGED or a subscript only lists, or that are only compared with their next values.
func LooksAt(e *Expr, match func(*Expr) bool) (found bool) {
	met := map[*Def]bool{}
	var visit func(*Expr) bool
	visit = func(e *Expr) bool {
		found = found || match(e)
		if e.Op == OpCall && !met[e.Def] {
			met[e.Def] = true
			Walk(e.Def.Body, visit)
		}
		if list, rest := keptBy(e); list != nil && listsVars(list) {
			for _, action := range rest {
				Walk(action, visit)
			}
			return false
		} else if e.Op != OpCall {
			return true
		}
		for i, arg := range e.Args {
			if !listsVars(arg) || !onlyKeeps(e.Def, e.Def.Params[i]) {
				Walk(arg, visit)
			}
		}
		return false
	}
	Walk(e, visit)
	return found
}

// keptBy gives the expression of which e asks only whether it changes, if there is one, and e's other operands.
func keptBy(e *Expr) (kept *Expr, rest []*Expr) {
	switch e.Op {
	case OpUnchanged, OpWF, OpSF:
		return e.Args[0], e.Args[1:]
	case OpEq, OpNe:
		for i, side := range e.Args {
			if side.Op == OpPrime && Same(side.Args[0], e.Args[1-i]) {
				return side.Args[0], nil
			}
		}
	}
	return nil, nil
}

// onlyKeeps reports whether a definition asks of a parameter only whether it changes.
func onlyKeeps(d *Def, param *Bound) bool {
	uses := 0
	Walk(d.Body, func(e *Expr) bool {
		if e.Op == OpBound && e.Bound == param {
			uses++
		}
		kept, rest := keptBy(e)
		return kept == nil || kept.Op != OpBound || len(rest) > 0
	})
	return d.Body != nil && uses == 0
}

// listsVars reports whether e is a variable or a tuple of such lists, or names one as `vars` does.
func listsVars(e *Expr) bool {
	if e.Op == OpCall {
		return len(e.Args) == 0 && e.Def.Body != nil && !e.Def.Recursive && listsVars(e.Def.Body)
	}
	return e.Op == OpVar || e.Op == OpTuple && !slices.ContainsFunc(e.Args, func(item *Expr) bool { return !listsVars(item) })
}
