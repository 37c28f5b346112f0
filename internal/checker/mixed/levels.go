package mixed

import (
	"cmp"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/fault"
	"instep/runtime/schema"
)

// A new command is no edit if its group holds it back until every node knows it. The design says so by
// adding its op to a list that its level is made from. A design of one node need only declare the command.
// The code for such a command is left out of the comparison, if nothing that the other version does can reach it.
// So is a change of an old command, if it is behind a test of its own name in that list.
// Code that uses the list or the level does change with them, so it is an edit unless the settings name it as a gate.

// heldBack finds that code in one version.
type heldBack struct {
	code       *nodeCode
	own, other Version
	lists      map[*ir.Expr]bool // that the level is made from
	isLone     bool              // its groups always have one node
	added      []string          // to those lists
	// isSymbol says of a field that the other version has only its own literals there, wherever it stores or sends it.
	isSymbol       symbolFields
	all, unguarded flow
	lets           map[*ir.Bound]*ir.Expr
	reads          map[*ir.Bound]string // the resource that each name is read from
}

func heldBackIn(side int, versions pair[Version], deployed pair[*nodeCode]) *heldBack {
	h := &heldBack{
		code: deployed[side], own: versions[side], other: versions[1-side],
		isSymbol: symbolFields{}, lets: map[*ir.Bound]*ir.Expr{}, reads: map[*ir.Bound]string{},
	}
	h.isLone = h.code.nodes == 1 && h.own.Project.Replicas == ""
	h.lists, h.added = h.code.levelLists()
	_, known := deployed[1-side].levelLists()
	h.added = slices.DeleteFunc(h.added, func(op string) bool { return slices.Contains(known, op) })
	if h.code.history.Level <= deployed[1-side].history.Level {
		h.added = nil
	}
	for _, r := range h.other.Schema.Resources {
		h.isSymbol.note(r.Read, r.Write)
	}
	for _, role := range h.other.Schema.Roles {
		for _, v := range role.Vars {
			h.isSymbol.note(v.Type)
		}
	}
	if h.added != nil {
		h.all, h.unguarded = flowOf(h.code.steps, false), flowOf(h.code.steps, true)
	}
	for _, step := range h.code.steps {
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			if let, ok := s.(*ir.Let); ok {
				h.lets[let.Name] = let.Value
			} else if read, ok := s.(*ir.Read); ok {
				h.reads[read.Into] = read.View.Var.Name
			}
		})
	}
	return h
}

// levelLists gives the tuples that the level is made from, and the strings in them.
func (n *nodeCode) levelLists() (lists map[*ir.Expr]bool, ops []string) {
	lists = map[*ir.Expr]bool{}
	ir.Reach(func(e *ir.Expr) {
		for _, item := range e.Args {
			if op, ok := n.stringOf(item); ok && e.Op == ir.OpTuple {
				lists[e] = true
				ops = append(ops, op)
			}
		}
	}, n.history.LevelExpr)
	return lists, ops
}

func (n *nodeCode) stringOf(e *ir.Expr) (string, bool) {
	if v, known := n.valueOf(e); known && v.Kind() == value.KindString {
		return v.Text(), true
	}
	return "", false
}

// symbolFields says of each field of some types whether it holds only a design's own literals in all of them.
type symbolFields map[string]bool

func (isSymbol symbolFields) note(types ...*schema.Type) {
	for _, t := range types {
		if t == nil {
			continue
		}
		isSymbol.note(t.Key, t.Elem)
		isSymbol.note(t.Items...)
		for _, f := range slices.Concat(t.Shapes...) {
			was, isMet := isSymbol[f.Name]
			is := f.Type.Kind == schema.Symbol || f.Type.Kind == schema.Optional && f.Type.Elem.Kind == schema.Symbol
			isSymbol[f.Name] = is && (was || !isMet)
			isSymbol.note(f.Type)
		}
	}
}

// selection takes record.field apart, through the names that `with` gives.
func (h *heldBack) selection(e *ir.Expr) (record *ir.Expr, field string) {
	if e = h.resolve(e); e.Op != ir.OpApply || e.Args[1].Op != ir.OpString {
		return e, ""
	}
	return h.resolve(e.Args[0]), e.Args[1].Str
}

func (h *heldBack) resolve(e *ir.Expr) *ir.Expr {
	for e.Op == ir.OpBound && h.lets[e.Bound] != nil {
		e = h.lets[e.Bound]
	}
	return e
}

// isNewOp reports whether a constant is the op of a command that is held back, and the other version never has it in subject.
func (h *heldBack) isNewOp(subject, constant *ir.Expr) bool {
	op, ok := h.code.stringOf(constant)
	record, field := h.selection(subject)
	isListed := slices.Contains(h.added, op)
	if !ok || field == "" || !isListed && !h.isLone {
		return false
	}
	if request, part := h.selection(record); part == "body" && request.Op == ir.OpBound {
		port := h.reads[request.Bound]
		gives := func(v Version) bool { return fault.MayRequest(v.Project.Resources[port], field, op) }
		if gives(h.own) && !gives(h.other) {
			return true
		}
	}
	return isListed && h.isSymbol[field] && !slices.Contains(h.other.Schema.Symbols, schema.Literal{Text: op}) &&
		!textSearch{h.unguarded, h.isSymbol, map[sought]bool{}}.mayBeText(field, record)
}

// isOff reports whether a condition holds only for commands that are held back.
func (h *heldBack) isOff(e *ir.Expr) bool {
	switch e.Op {
	case ir.OpEq:
		return h.isNewOp(e.Args[0], e.Args[1]) || h.isNewOp(e.Args[1], e.Args[0])
	case ir.OpIn:
		set := e.Args[1]
		return set.Op == ir.OpSet && len(set.Args) > 0 && len(h.without(e).Args[1].Args) == 0
	case ir.OpCall:
		return slices.Contains(h.own.Project.LevelTests, e.Def.Name) && len(e.Args) > 0 && h.isAdded(e.Args[len(e.Args)-1]) &&
			!h.all.mayBeLevelless(e.Args[0])
	case ir.OpAnd:
		return len(e.Args) > 0 && h.isOff(e.Args[0]) // what comes before the test is evaluated, and may fail
	case ir.OpOr:
		return !slices.ContainsFunc(e.Args, func(e *ir.Expr) bool { return !h.isOff(e) })
	}
	return false
}

// without is e less its operands that are only for such commands, or e itself if it has none.
func (h *heldBack) without(e *ir.Expr) *ir.Expr {
	args := slices.Clone(e.Args)
	isMembership := e.Op == ir.OpIn || e.Op == ir.OpNotIn
	switch {
	case e.Op == ir.OpIf && h.isOff(args[0]):
		return args[2]
	case isMembership && args[1].Op == ir.OpCall && slices.Contains(h.own.Project.LevelGates, originalName(args[1].Def)):
		for args[1].Op == ir.OpCall && len(args[1].Args) == 0 && args[1].Def.Body != nil {
			args[1] = args[1].Def.Body
		}
	case isMembership && args[1].Op == ir.OpSet:
		args[1] = withArgs(args[1], slices.DeleteFunc(slices.Clone(args[1].Args), func(op *ir.Expr) bool { return h.isNewOp(args[0], op) }))
	case e.Op == ir.OpOr:
		args = slices.DeleteFunc(args, h.isOff)
	case e.Op == ir.OpCase:
		args = nil
		for arm := range slices.Chunk(e.Args, 2) {
			if len(arm) == 1 || !h.isOff(arm[0]) {
				args = append(args, arm...)
			}
		}
	case h.lists[e]:
		for len(args) > 0 && h.isAdded(args[len(args)-1]) {
			args = args[:len(args)-1]
		}
	}
	if len(args) == 1 && (e.Op == ir.OpOr || e.Op == ir.OpCase) {
		return args[0]
	}
	return withArgs(e, args)
}

// isOfLevel reports whether d is one of the constants by which the level follows from its lists.
func (h *heldBack) isOfLevel(d *ir.Def) bool {
	return ir.Reaches(h.code.history.LevelExpr, func(e *ir.Expr) bool { return e.Def == d }) &&
		ir.Reaches(d.Body, func(e *ir.Expr) bool { return h.lists[e] })
}

// addedFor gives the added ops that a unit sees if it uses d. A gate sees none, nor do the level's own definitions.
func (h *heldBack) addedFor(user unitName, d *ir.Def) []string {
	isUser := func(e *ir.Expr) bool { return e.Def != nil && user == unitName{"operator", e.Def.Name} }
	if len(h.added) == 0 || !h.isOfLevel(d) || ir.Reaches(h.code.history.LevelExpr, isUser) || slices.Contains(h.own.Project.LevelGates, user.name) {
		return nil
	}
	return h.added
}

// addedThrough gives those that a unit sees if it reads a gate that is a variable. A library's own checks cover its readers,
// and its machine can read no variable.
func (h *heldBack) addedThrough(user unitName, v *ir.Var) []string {
	gates := h.own.Project.LevelGates
	if len(h.added) == 0 || !slices.Contains(gates, v.Short) || slices.Contains(gates, user.name) || h.own.Project.Sample.Hooks != nil ||
		!ir.Reaches(cmp.Or(v.Own, v.Init), func(e *ir.Expr) bool { return h.lists[e] }) {
		return nil
	}
	return h.added
}

func (h *heldBack) isAdded(e *ir.Expr) bool {
	op, ok := h.code.stringOf(e)
	return ok && slices.Contains(h.added, op)
}

func withArgs(e *ir.Expr, args []*ir.Expr) *ir.Expr {
	if slices.Equal(e.Args, args) {
		return e
	}
	e = new(*e)
	e.Args = args
	return e
}
