package subject

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/eval"
	"instep/runtime/schema"
)

// This file finds the strings and numbers that mean something to a design, so that requests can have them.

func (s *Subject) compiledProcesses() (processes []*ir.Process) {
	for _, role := range s.Built.Compiled().Layout.Roles {
		processes = append(processes, role.Processes...)
	}
	return processes
}

// eachExpression visits all that some processes evaluate.
func eachExpression(processes []*ir.Process, visit func(*ir.Expr)) {
	var roots []*ir.Expr
	eachStatement(processes, func(stmt ir.Stmt) { roots = append(roots, ir.Operands(stmt)...) })
	ir.Reach(visit, roots...)
}

// words gives, for each name of a field, the strings that the nodes compare it with, and those that the model's
// clients put in it. They guide the draws, and a design may not drop one as unknown.
func (s *Subject) words() map[string][]string {
	words := map[string][]string{}
	add := func(name string, strings []string) {
		words[name] = slices.Compact(slices.Sorted(slices.Values(append(words[name], strings...))))
	}
	addCompared := func(e *ir.Expr) {
		if slices.Contains([]ir.Op{ir.OpEq, ir.OpNe, ir.OpIn, ir.OpNotIn}, e.Op) {
			add(nameOf(e.Args[0]), stringsOf(e.Args[1]))
			add(nameOf(e.Args[1]), stringsOf(e.Args[0]))
		}
	}
	eachExpression(s.compiledProcesses(), addCompared)
	// A string that only the model has, such as the name of an account, means nothing to a node.
	addKnown := func(name string, e *ir.Expr) {
		add(name, slices.DeleteFunc(stringsOf(e), func(text string) bool {
			return !slices.Contains(s.Built.Schema.Symbols, schema.Literal{Text: text})
		}))
	}
	clients := s.Built.Compiled().Layout.ModelOnly
	eachStatement(clients, func(stmt ir.Stmt) {
		if choice, ok := stmt.(*ir.Choose); ok {
			addKnown(choice.Name.Name, choice.Set)
		}
	})
	eachExpression(clients, func(e *ir.Expr) {
		for i, field := range e.Names {
			addKnown(field, e.Args[i])
		}
	})
	delete(words, "")
	return words
}

// nameOf gives the name of a field, a bound name or a variable. For any other expression it is empty.
func nameOf(e *ir.Expr) string {
	switch {
	case e.Op == ir.OpApply && e.Args[1].Op == ir.OpString:
		return e.Args[1].Str
	case e.Op == ir.OpBound:
		return e.Bound.Name
	case e.Var != nil:
		return e.Var.Short
	}
	return ""
}

// stringsOf lists the strings of a literal, of a set of them, or of a definition that is either.
func stringsOf(e *ir.Expr) (strings []string) {
	switch {
	case e.Op == ir.OpString:
		return []string{e.Str}
	case e.Op == ir.OpCall && len(e.Args) == 0 && e.Def.Body != nil && !e.Def.Recursive:
		return stringsOf(e.Def.Body)
	case e.Op == ir.OpSet || e.Op == ir.OpUnion:
		for _, item := range e.Args {
			strings = append(strings, stringsOf(item)...)
		}
	}
	return strings
}

// numbers lists the values of the constant integers that the nodes use, and those with which they compare.
// Those from 0 to 4 are drawn anyway, but a comparison with 0 has a side that is not.
func (s *Subject) numbers() (numbers, bounds []int64) {
	program := eval.New(s.Built.Compiled().Design)
	machine := program.Machine()
	add := func(list []int64, e *ir.Expr, leastUsual int64) []int64 {
		if !program.IsConstant(e) {
			return list
		} else if v, err := machine.Const(e); err == nil && v.IsInt() && (v.Int() > 4 || v.Int() < leastUsual) {
			return append(list, v.Int())
		}
		return list
	}
	eachExpression(s.compiledProcesses(), func(e *ir.Expr) {
		switch {
		case e.Op == ir.OpInt || e.Op >= ir.OpAdd && e.Op <= ir.OpNeg:
			numbers = add(numbers, e, 0)
		case e.Op >= ir.OpLt && e.Op <= ir.OpRange:
			bounds = add(add(bounds, e.Args[0], 1), e.Args[1], 1)
		}
	})
	distinct := func(list []int64) []int64 { return slices.Compact(slices.Sorted(slices.Values(list))) }
	return distinct(append(numbers, bounds...)), distinct(bounds)
}
