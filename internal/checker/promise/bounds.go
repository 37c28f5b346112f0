package promise

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
)

// This file tells a bound, at which a link's write only waits, from a number at which its macros may do something else.

// withoutBounds is the text of a's macro without what only bounds the model: the conditions on which a whole write waits,
// on a lossy link also those in its branches, and the names that only those use.
func (t *trial) withoutBounds(a access) []ir.Stmt {
	_, model := ir.Access(a.stmt)
	if a.isRead() {
		return model
	}
	return t.withoutWaits(model)
}

func (t *trial) withoutWaits(body []ir.Stmt) (rest []ir.Stmt) {
	for _, s := range slices.Backward(body) {
		switch s := s.(type) {
		case *ir.Await:
			continue
		case *ir.Let:
			if !usesName(rest, s.Name) {
				continue
			}
		case *ir.If:
			if branch, ok := onlyBranch(s); ok {
				rest = append(t.withoutWaits(branch), rest...)
				continue
			}
		}
		if t.Kind == layout.KindLink {
			s = ir.CopyStmt(s)
			for _, block := range ir.Blocks(s) {
				*block = t.withoutWaits(*block)
			}
		}
		rest = slices.Insert(rest, 0, s)
	}
	return rest
}

// onlyBranch gives one branch of s if the other is a dead end.
func onlyBranch(s *ir.If) (branch []ir.Stmt, ok bool) {
	endsAtOnce := func(body []ir.Stmt) bool { return len(body) > 0 && isDeadEnd(body[0]) }
	if endsAtOnce(s.Then) {
		return s.Else, true
	}
	return s.Then, endsAtOnce(s.Else)
}

func usesName(body []ir.Stmt, name *ir.Bound) (uses bool) {
	ir.ReachStmts(body, func(e *ir.Expr) { uses = uses || e.Bound == name })
	return uses
}

// boundFields lists the names of fields that the macros have in their bounds and nowhere else.
func (t *trial) boundFields() (fields []value.Value) {
	var others []value.Value
	for _, a := range t.accesses {
		_, model := ir.Access(a.stmt)
		fields = append(fields, t.constants(a, model)...)
		others = append(others, t.constants(a, t.withoutBounds(a))...)
	}
	return slices.DeleteFunc(fields, func(name value.Value) bool { return name.IsInt() || has(others, name) })
}

// constants lists the constant numbers and strings in body, which is of a's macro, but for those of a's index.
func (t *trial) constants(a access, body []ir.Stmt) (all []value.Value) {
	inIndex := map[*ir.Expr]bool{}
	ir.Reach(func(e *ir.Expr) { inIndex[e] = true }, ir.Operands(a.stmt)[0])
	ir.ReachStmts(body, func(e *ir.Expr) {
		if !inIndex[e] && t.program.IsConstant(e) {
			if v := t.constant(e, a); !v.IsNone() && (v.IsInt() || v.Kind() == value.KindString) {
				all = append(all, v)
			}
		}
	})
	return all
}

func has(all []value.Value, v value.Value) bool {
	return slices.ContainsFunc(all, func(other value.Value) bool { return value.Equal(other, v) })
}

// enoughMessages is a number of them that takes the macros past each number that they or their variable have, but for bounds.
func (t *trial) enoughMessages(accesses ...access) int {
	bounds := t.boundFields()
	largest := int64(0)
	var note func(v value.Value)
	note = func(v value.Value) {
		if v.IsInt() {
			largest = max(largest, v.Int(), -v.Int())
		} else if v.IsFunc() || v.Kind() == value.KindSet {
			for i, part := range v.Items() {
				if !v.IsFunc() || !part.IsInt() || !has(bounds, v.Key(i)) {
					note(part)
				}
			}
		}
	}
	note(t.initial)
	for _, a := range accesses {
		if a.isOwn() {
			for _, v := range t.constants(a, t.withoutBounds(a)) {
				note(v)
			}
		}
	}
	if largest >= mostRun-1 {
		for _, a := range accesses {
			t.untried(a, fmt.Sprintf("it has the number %d, and not just in an `await` of its write", largest))
		}
		return mixedRun
	}
	return max(mixedRun, int(largest)+2)
}
