package gogen

import (
	"maps"
	"slices"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// This file makes a step all or nothing, and keeps its names from seeing its later writes.

// stepState is what a writer knows of the step that it is writing.
type stepState struct {
	*types.Step
	process *types.Process
	undone  map[*types.Stmt]bool
	saved   varSet
	lent    map[*types.Local]bool // names that may point into a container, in place of holding a copy
	restore tree.Block            // the statements that undo the writes so far
	loops   bool                  // it has a For
	borrows bool                  // tables are lending their strings
	quoted  diag.Pos              // the last line of the design that was quoted
}

// transaction writes the statements of a step, or of one branch of it. own is the macro call that is the whole branch, if any.
func (w *writer) transaction(body []*types.Stmt, own *ir.MacroCall) {
	body = w.hoist(body)
	w.step.undone = map[*types.Stmt]bool{}
	w.step.saved = varSet{}
	w.step.lent = map[*types.Local]bool{}
	findUndone(body, false, w.step.undone)
	tables := w.borrowed(body)
	w.step.borrows = len(tables) > 0
	types.WalkStmts(body, func(s *types.Stmt) { w.step.loops = w.step.loops || s.Kind == types.For })
	body = w.openUndone(group(body, []*ir.MacroCall{own}))
	for i, s := range body {
		if s.Kind != types.Await || w.reads(s.Value).meets(tables) {
			w.borrow(tables)
			clear(tables)
		}
		w.save(s)
		if w.statement(s, body[i+1:]) {
			return
		}
	}
	w.returns(tree.True)
}

// openUndone puts in line the macros that have both a guard and a write which may be undone.
// As a method, such a macro would have the old value saved before its guard is tested.
func (w *writer) openUndone(body []*types.Stmt) (opened []*types.Stmt) {
	for _, s := range body {
		if s.Kind == macroCall && anyStmt(s, blocks) && anyStmt(s, func(s *types.Stmt) bool { return w.step.undone[s] }) {
			opened = append(opened, w.openUndone(s.Branches[0].Body)...)
		} else {
			opened = append(opened, s)
		}
	}
	return opened
}

// borrowed is the tables from which a step may read strings without copying them: all, if it stores none and edits no table.
func (w *writer) borrowed(body []*types.Stmt) varSet {
	keeps := false
	read := varSet{}
	types.WalkStmts(body, func(s *types.Stmt) {
		for _, e := range s.Operands() {
			maps.Copy(read, w.reads(e))
			keeps = keeps || s.Kind == types.Assign && contains(e.Type, isText)
		}
		if s.Kind == types.Let {
			maps.Copy(read, w.reads(s.Local.Value))
		}
		keeps = keeps || s.Kind == types.Assign && contains(s.Var.Type, (*types.Type).IsTable)
	})
	maps.DeleteFunc(read, func(v *types.Var, _ bool) bool { return keeps || !v.Type.IsTable() })
	return read
}

// borrow makes tables lend their strings until the step ends.
func (w *writer) borrow(tables varSet) {
	for _, v := range w.machine.role.Vars {
		if table := w.machine.field(v); tables[v] {
			w.emit(tree.Do(table.Method("Lend", tree.True)), tree.Defer(table.Method("Lend", tree.False)))
		}
	}
}

// save keeps the old values of the variables that s may write before the step is abandoned.
func (w *writer) save(s *types.Stmt) {
	types.WalkStmts([]*types.Stmt{s}, func(s *types.Stmt) {
		if !w.step.undone[s] || w.step.saved[s.Var] {
			return
		}
		if holds(s.Var.Type, w.edited) {
			w.notef(s.Pos, "%s is written before a guard, so its old value is kept and a part of it may be copied", s.Var.Short)
		}
		field := w.machine.field(s.Var)
		old := w.define("old "+s.Var.Short, w.share(field, s.Var.Type, w.edited), nil)
		w.step.saved[s.Var] = true
		w.step.restore = append(w.step.restore, tree.Assign(field, old))
	})
}

// abandon is the statements that give up the step.
func (w *writer) abandon() tree.Block {
	return append(slices.Clone(w.step.restore), tree.Return(tree.False))
}

// unless gives up the step unless cond holds.
func (w *writer) unless(cond goExpr) { w.emit(tree.If(cond.Not(), w.abandon()...)) }

// protect keeps the names that rest uses from seeing the writes of s.
func (w *writer) protect(s *types.Stmt, rest []*types.Stmt) {
	written := writes(s)
	if len(written) == 0 || len(w.scope.pending) == 0 {
		return
	}
	later := operands(rest...)
	if s.Kind == types.For {
		later = append(later, operands(s)...) // each round follows the writes of the one before
	}
	used := w.uses(later...)
	for _, l := range w.scope.pending {
		if used[l] == 0 || !w.reads(l.Value).meets(written) {
			continue
		}
		switch {
		case w.scope.tried[l] != nil: // it was shared then
		case w.known(l) || types.Total(l.Value, w.sure) || needs(append([]*types.Stmt{s}, rest...), l):
			w.shareInPlace(w.local(l), l.Type, w.edited)
		default:
			w.try(l)
		}
	}
}

// staysPut reports whether l may lie in a container, and body is done with it before it edits a container that l reads.
func (w *writer) staysPut(l *types.Local, body []*types.Stmt) bool {
	if !isBulky(l.Type) || !liesInItem(l.Value) {
		return false
	}
	containers := w.reads(l.Value)
	maps.DeleteFunc(containers, func(v *types.Var, _ bool) bool { return !contains(v.Type, isContainer) && v.Type.Kind != types.Boxed })
	stays := true
	// follow takes and gives whether some way has edited one of those.
	var follow func(body []*types.Stmt, edited bool) bool
	follow = func(body []*types.Stmt, edited bool) bool {
		for _, s := range body {
			edited = edited || (s.Kind == types.Assign || s.Kind == types.For) && writes(s).meets(containers)
			stays = stays && (!edited || w.uses(s.Operands()...)[l] == 0)
			before := edited
			for _, b := range s.Branches {
				edited = follow(b.Body, before) || edited
			}
		}
		return edited
	}
	follow(body, false)
	return stays
}

// liesInItem reports whether e is an item of a sequence or a log, or a field of one, or chooses among values of which one is.
func liesInItem(e *types.Expr) bool {
	switch e.Op {
	case types.OpField:
		return liesInItem(e.Args[0])
	case ir.OpIf:
		return liesInItem(e.Args[1]) || liesInItem(e.Args[2])
	}
	return e.Op == ir.OpLogAt || e.Op == ir.OpApply && e.Args[0].Type.Kind == types.Seq
}

// needs reports whether statements always use a name, before they can be abandoned.
func needs(body []*types.Stmt, l *types.Local) bool {
	for i, s := range body {
		if slices.ContainsFunc(s.Operands(), func(e *types.Expr) bool { return types.Needs(e, l) }) {
			return true
		}
		if s.Branches != nil && s.Kind != types.For {
			return !slices.ContainsFunc(s.Branches, func(b types.Branch) bool { return !needs(slices.Concat(b.Body, body[i+1:]), l) })
		}
		if blocks(s) || s.Kind == types.Goto {
			break
		}
	}
	return false
}
