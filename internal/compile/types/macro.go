package types

import (
	"slices"

	"instep/internal/front/ir"
)

// Argument says that an expression came from an argument of a macro call. That is only a hint for the generator.
type Argument struct {
	Call  *ir.MacroCall
	Param int
}

// ArgumentOf is the index of the parameter of call that e stands for, or -1.
func (e *Expr) ArgumentOf(call *ir.MacroCall) int {
	if i := slices.IndexFunc(e.Arguments, func(a Argument) bool { return a.Call == call }); i >= 0 {
		return e.Arguments[i].Param
	}
	return -1
}

// expr types an expression, and notes which macros' arguments it is.
func (c *checker) expr(e *ir.Expr, sc *scope) *Expr {
	typed := c.infer(e, sc)
	for call := c.macro; call != nil; call = call.Outer {
		if param, ok := call.Arguments[e]; ok {
			noted := *typed
			noted.Arguments = append(slices.Clip(noted.Arguments), Argument{call, param})
			typed = &noted
		}
	}
	return typed
}
