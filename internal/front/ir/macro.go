package ir

import "instep/internal/front/diag"

// MacroCall is a call of a macro, which has been expanded. It adds nothing to a design's meaning.
// It lets the compiler give the statements back the shape in which they were written.
type MacroCall struct {
	Name, Doc    string
	Params       []string
	Pos, Defined diag.Pos   // of the call, and of the macro
	Outer        *MacroCall // the call in whose body this one is, or nil
	// Arguments has the expressions that stand for a parameter, with its index.
	Arguments map[*Expr]int
}
