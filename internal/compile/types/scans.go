package types

import (
	"fmt"
	"path/filepath"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// Scans lists the places at which a step takes time for the whole of a variable that can grow.
func (p *Program) Scans() []diag.Note {
	s := &sizer{grows: map[*Var]bool{}, growsInside: map[*Var]bool{}}
	eachStmt := func(visit func(*Stmt)) {
		for _, role := range p.Roles {
			for _, process := range role.Processes {
				for _, step := range process.Steps {
					WalkStmts(step.Body, visit)
				}
			}
		}
	}
	eachStmt(s.noteGrowth)
	eachStmt(s.statement)
	slices.SortStableFunc(s.notes, func(a, b diag.Note) int { return a.Line - b.Line })
	return s.notes
}

// sizer follows which values are about as large as which variable.
type sizer struct {
	grows       map[*Var]bool
	growsInside map[*Var]bool // a container in one of its containers does
	notes       []diag.Note

	stmt *Stmt
	// sizes has, for the present statement, the variable that each name is as large as, or nil.
	sizes   map[*Local]*Var
	calling []*Function
}

// isOpenEnded reports whether the values of t can have any number of entries.
func (t *Type) isOpenEnded() bool {
	isFew := func(key *Type) bool { return key.Small || key.Kind <= Bool || key.Kind == Symbol }
	switch t.Kind {
	case Seq, Log, Boxed:
		return true
	case Set:
		return !isFew(t.Elem)
	case Func:
		return !isFew(t.Key) || t.Elem.isOpenEnded()
	}
	return slices.ContainsFunc(t.Parts(), (*Type).isOpenEnded)
}

func (s *sizer) noteGrowth(stmt *Stmt) {
	if stmt.Kind != Assign {
		return
	}
	switch ed := stmt.Edit; ed.Op {
	case ir.EditPut, ir.EditMerge, ir.EditAppend, ir.EditConcat, ir.EditUnion, ir.EditLogAppend, ir.EditLogConcat:
		s.grows[stmt.Var] = true
		s.growsInside[stmt.Var] = s.growsInside[stmt.Var] || len(ed.Path) > 0
	case ir.EditSet:
		// It may be large from the start, be a copy of another, or be built from its old value.
		s.grows[stmt.Var] = s.grows[stmt.Var] || len(ed.Path) > 0
		Walk(func(e *Expr) {
			s.grows[stmt.Var] = s.grows[stmt.Var] || e.Op == ir.OpVar && e.Type.isOpenEnded()
		}, ed.Args...)
	}
}

// note reports work on all of v, if there is one. Work in a library is put down to the statement.
func (s *sizer) note(pos diag.Pos, v *Var, work string) {
	if v == nil {
		return
	}
	if filepath.Dir(pos.File) != filepath.Dir(s.stmt.Pos.File) {
		pos = s.stmt.Pos
	}
	if pos.Line == 0 {
		return // the compiler has added the statement, so the design cannot mend it
	}
	note := diag.Note{Pos: pos, Msg: fmt.Sprintf("this takes longer as %s grows: it %s", v.Short, work)}
	if !slices.ContainsFunc(s.notes, func(n diag.Note) bool { return n.Msg == note.Msg && n.File == pos.File && n.Line == pos.Line }) {
		s.notes = append(s.notes, note)
	}
}

func (s *sizer) statement(stmt *Stmt) {
	s.stmt = stmt
	s.sizes = map[*Local]*Var{}
	switch stmt.Kind {
	case Write:
		s.note(stmt.Pos, s.size(stmt.Value), "sends all of it")
	case Choose:
		s.note(stmt.Pos, s.viewed(stmt.Value), "counts its way to a member")
	case Assign:
		if stmt.Edit.Op == ir.EditSet {
			s.stored(stmt)
		} else {
			s.edit(stmt.Pos, stmt.Edit)
			s.rejoined(stmt)
		}
	default:
		for _, e := range stmt.Operands() {
			s.size(e)
		}
	}
}

// rejoined notes a sequence that gets a part of itself back, as when an item is taken out of its middle.
func (s *sizer) rejoined(stmt *Stmt) {
	if stmt.Edit.Op != ir.EditConcat {
		return
	}
	Walk(func(e *Expr) {
		if e.Op == ir.OpSubSeq && e.Args[2].Op == ir.OpLen && s.size(e.Args[0]) == stmt.Var {
			s.note(stmt.Pos, stmt.Var, "moves all the items after an index")
		}
	}, stmt.Edit.Args...)
}

// stored looks at the digest that a whole new value needs. Containers keep theirs up to date, but not if every index changes.
func (s *sizer) stored(stmt *Stmt) {
	value := stmt.Edit.Args[0]
	v := s.size(value)
	if stmt.Source != nil {
		return
	}
	seen := map[*Function]bool{}
	var visit func(e *Expr)
	visit = func(e *Expr) {
		shifts := e.Op == ir.OpTail || e.Op == ir.OpSubSeq && e.Args[1].Op != ir.OpInt || e.Edit != nil && e.Edit.Op == ir.EditLogDrop
		if shifts && v != nil && e.Type.layout == value.Type.layout {
			s.note(stmt.Pos, v, "stores a copy in which every item has moved")
		}
		if e.Function != nil && !seen[e.Function] {
			seen[e.Function] = true
			Walk(visit, e.Function.Body)
		}
	}
	Walk(visit, value)
}

func (s *sizer) edit(pos diag.Pos, ed *Edit) (stored *Var) {
	for _, e := range ed.Operands() {
		v := s.size(e)
		switch ed.Op {
		case ir.EditSet, ir.EditPut, ir.EditAppend, ir.EditLogAppend:
			stored = either(stored, v)
		default:
			s.note(pos, v, "goes through all of it, to change another value")
		}
	}
	return stored
}

func either(a, b *Var) *Var {
	if a != nil {
		return a
	}
	return b
}

// viewed is size for a set that is not built if it is a domain or a range.
func (s *sizer) viewed(set *Expr) *Var {
	switch set.Op {
	case ir.OpDomain:
		return s.size(set.Args[0])
	case ir.OpRange:
		return s.spanned(set.Args[0], set.Args[1])
	}
	return s.size(set)
}

// spanned gives the variable from whose start to whose end two indices reach, or nil.
func (s *sizer) spanned(from, to *Expr) (v *Var) {
	s.size(from)
	s.size(to)
	end := func(e *Expr) *Expr {
		for e.Op == ir.OpAdd || e.Op == ir.OpSub || e.Op == ir.OpBound && e.Local.Value != nil {
			if e.Op == ir.OpBound {
				e = e.Local.Value
			} else {
				e = e.Args[0]
			}
		}
		return e
	}
	from = end(from)
	to = end(to)
	if (from.Op == ir.OpInt || from.Op == ir.OpLogBase) && (to.Op == ir.OpLen || to.Op == ir.OpLogLast) {
		return s.size(to.Args[0])
	}
	return nil
}

// size notes the scans in e, and gives a variable that its value is as large as, or nil.
func (s *sizer) size(e *Expr) *Var {
	v := s.operate(e)
	if !e.Type.isOpenEnded() {
		return nil
	}
	return v
}

func (s *sizer) operate(e *Expr) (v *Var) {
	switch e.Op {
	case ir.OpVar, ir.OpFlushed:
		if s.grows[e.Var] {
			return e.Var
		}
		return nil
	case ir.OpBound:
		if _, known := s.sizes[e.Local]; !known && e.Local.Value != nil {
			s.sizes[e.Local] = s.size(e.Local.Value)
		}
		return s.sizes[e.Local]
	case ir.OpCall:
		return s.call(e)
	case ir.OpIn:
		s.size(e.Args[0])
		s.viewed(e.Args[1])
		return nil
	case ir.OpCardinality:
		s.viewed(e.Args[0])
		return nil
	case ir.OpDomain, ir.OpRange:
		s.note(e.Pos, s.viewed(e), "builds the set of all its keys")
		return nil
	case ir.OpSubSeq, ir.OpLogSlice:
		if whole := s.size(e.Args[0]); s.spanned(e.Args[1], e.Args[2]) != nil {
			return whole
		}
		return nil
	case OpEdit:
		return either(s.size(e.Args[0]), s.edit(e.Pos, e.Edit))
	case ir.OpEq:
		if left, right := s.size(e.Args[0]), s.size(e.Args[1]); right != nil {
			s.note(e.Pos, left, "may compare all of it")
		}
		return nil
	}
	for _, b := range e.Binders {
		isFirst := e.Op == ir.OpChoose && e.Args[0].Op == ir.OpBool && (b.Set.Op != ir.OpDomain || !b.Set.Args[0].Type.IsTable())
		from, upTo := e.KeyRange()
		if whole := s.viewed(b.Set); !isFirst && from == nil && upTo == nil {
			s.note(e.Pos, whole, "goes through all of it")
		}
	}
	for _, a := range e.Args {
		v = either(v, s.size(a))
	}
	return s.result(e, v)
}

// result is the size of e, given that of its operands.
func (s *sizer) result(e *Expr, v *Var) *Var {
	switch e.Op {
	case ir.OpApply, ir.OpLogAt:
		if !s.growsInside[v] {
			return nil
		}
	case ir.OpSortSeq, ir.OpToString, ir.OpInOrder, ir.OpFingerprint:
		s.note(e.Pos, v, "goes through all of it")
		return nil
	case ir.OpBucket:
		if !e.Type.IsTable() {
			s.note(e.Pos, v, "goes through all of it")
		}
		return nil
	case OpConvert:
		from := e.Args[0].Type.structured()
		to := e.Type.structured()
		if e.Args[0].Type.present().Kind == Union && to.classes()&(functions|sets) == 0 {
			return nil
		} else if from.layout != to.layout {
			s.note(e.Pos, v, fmt.Sprintf("copies all of it, from the type %s to %s", from, e.Type))
			return nil
		}
	}
	return v
}

// call follows the arguments into an operator. A recursion that takes a variable apart goes through it.
func (s *sizer) call(e *Expr) (v *Var) {
	f := e.Function
	recurs := slices.Contains(s.calling, f)
	var args []*Var
	for _, a := range e.Args {
		args = append(args, s.size(a))
		v = either(v, args[len(args)-1])
		if shrinks := a.Op == ir.OpTail || a.Edit != nil && a.Edit.Op == ir.EditMinus; recurs && shrinks {
			s.note(e.Pos, args[len(args)-1], "goes through all of it")
		}
	}
	if recurs || v == nil && !f.Closure {
		return v
	}
	outer := s.sizes
	s.sizes = map[*Local]*Var{}
	if f.Closure {
		s.sizes = outer
	}
	for i, p := range f.Params {
		s.sizes[p] = args[i]
	}
	s.calling = append(s.calling, f)
	v = s.size(f.Body)
	s.calling = s.calling[:len(s.calling)-1]
	s.sizes = outer
	return v
}
