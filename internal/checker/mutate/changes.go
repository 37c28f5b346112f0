package mutate

import (
	"cmp"
	"fmt"
	"slices"

	"instep/internal/checker/compiled"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
	"instep/internal/model/project"
)

// Mutant is one small change to the text of a design.
type Mutant struct {
	diag.Pos
	// In is the definition, macro or label that is changed.
	In     string `json:"in"`
	Change string `json:"change"`
	// Name stays the same when other parts of the design are edited.
	Name string `json:"name"`

	site site
	// One of these makes the change, in each expansion of the text.
	expr func(*ir.Expr) *ir.Expr
	stmt func(ir.Stmt) []ir.Stmt
}

// site is a statement or an expression of the source.
type site struct {
	pos  diag.Pos
	kind string
}

func exprSite(e *ir.Expr) site { return site{compiled.Canonical(e.Pos), fmt.Sprint(e.Op)} }

func stmtSite(s ir.Stmt) site { return site{compiled.Canonical(s.Position()), fmt.Sprintf("%T", s)} }

// apply changes a design that is fresh from the lowering.
func (m *Mutant) apply(d *ir.Design, settings project.Settings) {
	compiled.Rewriter{
		Expr: func(e *ir.Expr) *ir.Expr {
			if e.Pos.Line == m.Line && exprSite(e) == m.site {
				return m.expr(e)
			}
			return e
		},
		Stmt: func(s ir.Stmt) []ir.Stmt {
			if stmtSite(s) == m.site {
				return m.stmt(s)
			}
			return []ir.Stmt{s}
		},
	}.Rewrite(d, settings)
}

// mutantsOf lists the mutants of a design as it is compiled, in source order.
func mutantsOf(d *ir.Design, settings project.Settings) ([]*Mutant, error) {
	source, err := compiled.SourceOf(d)
	if err != nil {
		return nil, err
	}
	var all []*Mutant
	seen := map[site]bool{}
	add := func(at site, mutants []*Mutant) {
		if seen[at] {
			return
		}
		seen[at] = true
		for _, m := range mutants {
			m.site = at
			m.Pos = at.pos
		}
		all = append(all, mutants...)
	}
	compiled.Rewriter{
		Expr: func(e *ir.Expr) *ir.Expr {
			if text, ok := source.Exprs[e.Pos]; ok {
				add(exprSite(e), exprMutants(e, text, source))
			}
			return e
		},
		Stmt: func(s ir.Stmt) []ir.Stmt {
			add(stmtSite(s), stmtMutants(s, source))
			return []ir.Stmt{s}
		},
	}.Rewrite(d, settings)
	slices.SortStableFunc(all, func(a, b *Mutant) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line), cmp.Compare(a.Col, b.Col))
	})
	return all, nil
}

func describe[T any](text compiled.Written[T], format string, args ...any) *Mutant {
	change := fmt.Sprintf(format, args...)
	return &Mutant{In: text.Owner, Change: change, Name: text.Name(change)}
}

var truths = []string{"FALSE", "TRUE"}

func literal(op ir.Op, pos diag.Pos, n int64) *ir.Expr { return &ir.Expr{Op: op, Pos: pos, Int: n} }

func stmtMutants(s ir.Stmt, source *compiled.Source) (mutants []*Mutant) {
	drop := func(m *Mutant) {
		m.stmt = func(ir.Stmt) []ir.Stmt { return nil }
		mutants = append(mutants, m)
	}
	text, written := source.Stmts[s.Position()]
	switch s.(type) {
	case *ir.Assign, *ir.Write:
		if text, ok := source.Assigns[s.Position()]; ok {
			drop(describe(text, "drop `%s`", text.Text))
		}
	case *ir.Await:
		if written && text.Syntax.Kind == syntax.StmtAwait {
			drop(describe(text, "drop `%s`", text.Text))
		}
	case *ir.For:
		if written {
			m := describe(text, "`%s` leaves out its last round", text.Text)
			m.stmt = func(s ir.Stmt) []ir.Stmt {
				loop := s.(*ir.For)
				loop.To = &ir.Expr{Op: ir.OpSub, Pos: loop.Pos, Args: []*ir.Expr{loop.To, literal(ir.OpInt, loop.Pos, 1)}}
				return []ir.Stmt{s}
			}
			mutants = append(mutants, m)
		}
	case *ir.If:
		if !written || text.Syntax.Kind != syntax.StmtIf && text.Syntax.Kind != syntax.StmtWhile {
			break
		}
		for truth, word := range truths {
			m := describe(text, "`%s` is always %s", text.Text, word)
			m.stmt = func(s ir.Stmt) []ir.Stmt {
				s.(*ir.If).Cond = literal(ir.OpBool, s.Position(), int64(truth))
				return []ir.Stmt{s}
			}
			mutants = append(mutants, m)
		}
	}
	return mutants
}

// replacements has the operators that each operator is mistaken for.
var replacements = map[ir.Op][]ir.Op{
	ir.OpEq: {ir.OpNe}, ir.OpNe: {ir.OpEq}, ir.OpIn: {ir.OpNotIn}, ir.OpNotIn: {ir.OpIn},
	ir.OpLt: {ir.OpLe, ir.OpGt}, ir.OpLe: {ir.OpLt, ir.OpGe}, ir.OpGt: {ir.OpGe, ir.OpLt}, ir.OpGe: {ir.OpGt, ir.OpLe},
	ir.OpAdd: {ir.OpSub}, ir.OpSub: {ir.OpAdd}, ir.OpMul: {ir.OpAdd}, ir.OpDiv: {ir.OpMul}, ir.OpMod: {ir.OpDiv},
	ir.OpUnion: {ir.OpMinus}, ir.OpMinus: {ir.OpUnion}, ir.OpIntersect: {ir.OpUnion},
	ir.OpForall: {ir.OpExists}, ir.OpExists: {ir.OpForall}, ir.OpImplies: {ir.OpAnd},
}

var spellings = map[ir.Op]string{
	ir.OpEq: "=", ir.OpNe: "#", ir.OpIn: `\in`, ir.OpNotIn: `\notin`, ir.OpLt: "<", ir.OpLe: "<=", ir.OpGt: ">", ir.OpGe: ">=",
	ir.OpAdd: "+", ir.OpSub: "-", ir.OpMul: "*", ir.OpDiv: `\div`, ir.OpMod: "%", ir.OpUnion: `\cup`, ir.OpMinus: `\`,
	ir.OpIntersect: `\cap`, ir.OpForall: `\A`, ir.OpExists: `\E`, ir.OpImplies: "=>", ir.OpAnd: `/\`,
}

func exprMutants(e *ir.Expr, text compiled.Written[*syntax.Expr], source *compiled.Source) (mutants []*Mutant) {
	// add takes an edit of the expression in place.
	add := func(edit func(e *ir.Expr), format string, args ...any) {
		m := describe(text, format, args...)
		m.expr = func(e *ir.Expr) *ir.Expr {
			edit(e)
			return e
		}
		mutants = append(mutants, m)
	}
	for _, op := range replacements[e.Op] {
		add(func(e *ir.Expr) { e.Op = op }, "`%s` becomes `%s` in `%s`", spellings[e.Op], spellings[op], text.Text)
	}
	operands := text.Syntax.Args
	switch e.Op {
	case ir.OpInt:
		if text.Syntax.Kind == syntax.Number || text.Syntax.Text == "-." {
			add(func(e *ir.Expr) { e.Int++ }, "%d becomes %d in `%s`", e.Int, e.Int+1, text.Text)
			if e.Int > 0 {
				add(func(e *ir.Expr) { e.Int-- }, "%d becomes %d in `%s`", e.Int, e.Int-1, text.Text)
			}
		}
	case ir.OpBool:
		if text.Syntax.Text == truths[e.Int] {
			add(func(e *ir.Expr) { e.Int = 1 - e.Int }, "%s becomes %s in `%s`", truths[e.Int], truths[1-e.Int], text.Text)
		}
	case ir.OpNot:
		add(func(e *ir.Expr) { *e = *e.Args[0] }, "drop the `~` of `%s`", text.Text)
	case ir.OpAnd, ir.OpOr:
		for i, operand := range operands {
			add(func(e *ir.Expr) { e.Args = slices.Delete(e.Args, i, i+1) },
				"drop `%s` from `%s`", compiled.Brief(operand.String()), text.Text)
		}
	case ir.OpMerge, ir.OpConcat:
		add(func(e *ir.Expr) { slices.Reverse(e.Args) }, "swap the operands of `%s`", text.Text)
	case ir.OpRange:
		add(func(e *ir.Expr) {
			e.Args[1] = &ir.Expr{Op: ir.OpSub, Pos: e.Pos, Args: []*ir.Expr{e.Args[1], literal(ir.OpInt, e.Pos, 1)}}
		}, "`%s` ends one earlier", text.Text)
	case ir.OpIf:
		for truth, word := range truths {
			add(func(e *ir.Expr) { e.Args[0] = literal(ir.OpBool, e.Pos, int64(truth)) }, "`IF %s` is always %s", text.Text, word)
		}
	case ir.OpCase:
		for i := 1; i+1 < len(operands); i += 2 {
			next := min(i+2, len(operands)-1)
			text = source.Arms[operands[i-1]]
			add(func(e *ir.Expr) { e.Args[i] = e.Args[next] }, "`CASE %s` gives the value of the next arm", text.Text)
		}
	}
	return mutants
}
