package mixed

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// An op is a literal of the design. So a machine can set an alarm or send a message with one only where its code
// has that literal as a value, or where it passes on a command that has the op already.

// Maker finds such a place for any of some ops, in a machine on the library. It leaves out the code that is only for
// commands with those ops, and what some names in NewCommands hold back. The op is empty if there is none.
func Maker(v Version, ops, heldBack []string) (op string, pos diag.Pos, err error) {
	loaded, err := v.openDeployed()
	if err != nil {
		return "", pos, err
	}
	code, err := v.codeOf(loaded.Design, nil)
	if err != nil {
		return "", pos, err
	}
	s := &makerSearch{code: code, tests: v.Project.LevelTests, ops: ops, off: slices.Concat(ops, heldBack), met: map[*ir.Def]bool{}}
	for _, d := range loaded.Design.Defs {
		if d.Name == "Step" || d.Name == "Recalling" {
			s.visit(d.Body)
		}
	}
	if s.found == nil {
		return "", pos, nil
	}
	return s.found.Str, s.found.Pos, nil
}

type makerSearch struct {
	code  *nodeCode
	tests []string // the operators that are false until the level enables their last argument
	ops   []string
	off   []string // no command has one of these as its op, and no level enables them
	met   map[*ir.Def]bool
	found *ir.Expr
}

// visit goes through what the value of e may be made of.
func (s *makerSearch) visit(e *ir.Expr) {
	switch {
	case e == nil || s.found != nil || slices.Contains(comparisons, e.Op):
	case e.Op == ir.OpString && slices.Contains(s.ops, e.Str):
		s.found = e
	case e.Op == ir.OpIf || e.Op == ir.OpCase:
		s.visitArms(e.Args)
	case e.Op == ir.OpApply && e.Args[1].Op == ir.OpString: // a field may have an op's name
		s.visit(e.Args[0])
	case e.Op == ir.OpCall && originalName(e.Def) == "Cancel" && e.Def.Module == "Deadlines":
	default:
		if e.Def != nil && !s.met[e.Def] {
			s.met[e.Def] = true
			s.visit(e.Def.Body)
		}
		for _, b := range e.Binders {
			s.visit(b.Set)
		}
		for _, arg := range e.Args {
			s.visit(arg)
		}
	}
}

// visitArms takes conditions with their values, and perhaps a last value.
func (s *makerSearch) visitArms(args []*ir.Expr) {
	for arm := range slices.Chunk(args, 2) {
		if len(arm) == 1 || !s.isOff(arm[0]) {
			s.visit(arm[len(arm)-1])
		}
		if arm[0].Op == ir.OpNot && s.isOff(arm[0].Args[0]) {
			return
		}
	}
}

// isOff reports whether a condition never holds.
func (s *makerSearch) isOff(e *ir.Expr) bool {
	isOp := func(e *ir.Expr) bool {
		return e.Op == ir.OpApply && e.Args[1].Op == ir.OpString && e.Args[1].Str == "op"
	}
	switch e.Op {
	case ir.OpEq:
		return isOp(e.Args[0]) && s.namesOff(e.Args[1]) || isOp(e.Args[1]) && s.namesOff(e.Args[0])
	case ir.OpIn:
		return isOp(e.Args[0]) && s.namesOff(e.Args[1])
	case ir.OpCall:
		return slices.Contains(s.tests, originalName(e.Def)) && len(e.Args) > 0 && s.namesOff(e.Args[len(e.Args)-1])
	case ir.OpAnd:
		return slices.ContainsFunc(e.Args, s.isOff)
	case ir.OpOr:
		return !slices.ContainsFunc(e.Args, func(e *ir.Expr) bool { return !s.isOff(e) })
	}
	return false
}

// namesOff reports whether e is a constant string that is off, or a set of those.
func (s *makerSearch) namesOff(e *ir.Expr) bool {
	if !ir.DependsOnlyOn(e) {
		return false
	}
	v, known := s.code.evaluate(e)
	isOn := func(name value.Value) bool {
		return name.Kind() != value.KindString || !slices.Contains(s.off, name.Text())
	}
	if known && v.Kind() == value.KindSet {
		return !slices.ContainsFunc(v.Items(), isOn)
	}
	return known && !isOn(v)
}
