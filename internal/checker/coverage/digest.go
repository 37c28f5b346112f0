package coverage

import (
	"crypto/sha256"
	"fmt"
	"hash"

	"instep/internal/checker/compiled"
	"instep/internal/front/ir"
)

// This file digests the code of a way, so that its waiver lapses when that code changes, and not when it moves.

// code is what a way stands for, in all expansions of its macro.
type code struct {
	conditions []*ir.Expr // that lead into it
	values     []*ir.Expr
	body       []ir.Stmt
}

func (w *Ways) note(way event, c code) {
	old := w.code[way]
	w.code[way] = code{append(old.conditions, c.conditions...), append(old.values, c.values...), append(old.body, c.body...)}
}

// noteBranches notes the code of each branch in a step.
func (w *Ways) noteBranches(step *ir.Step) {
	w.steps[step.Label] = append(w.steps[step.Label], step)
	w.note(branchEvent(compiled.Branch{Pos: step.Pos, Kind: compiled.Step}), code{body: step.Body})
	var operands []*ir.Expr
	ir.WalkStmts(step.Body, func(s ir.Stmt) {
		operands = append(operands, ir.Operands(s)...)
		switch s := s.(type) {
		case *ir.If:
			for i, body := range [][]ir.Stmt{s.Then, s.Else} {
				w.note(branchEvent(compiled.Branch{Pos: s.Pos, Kind: compiled.If, Index: i}), code{conditions: ir.Operands(s), body: body})
			}
		case *ir.For:
			w.note(branchEvent(compiled.Branch{Pos: s.Pos, Kind: compiled.For}), code{conditions: ir.Operands(s), body: s.Body})
		case *ir.Either:
			for _, b := range s.Branches {
				w.note(branchEvent(compiled.Branch{Pos: b.Pos, Kind: compiled.Either}), code{body: b.Body})
			}
		}
	})
	ir.Reach(w.noteArms, operands...)
}

// noteArms notes the code of each arm of e, if it is an IF or a CASE. The conditions before an arm lead into it too.
func (w *Ways) noteArms(e *ir.Expr) {
	if e.Op != ir.OpIf && e.Op != ir.OpCase {
		return
	}
	var conditions []*ir.Expr
	for i, arg := range e.Args {
		if i%2 == 0 && i+1 < len(e.Args) {
			conditions = append(conditions, arg)
		} else {
			w.note(branchEvent(compiled.Branch{Pos: e.Pos, Kind: compiled.Condition, Index: i / 2}), code{conditions: conditions, values: []*ir.Expr{arg}})
		}
	}
}

// digester spells out a way, with the operators that it calls and the steps that only it goes to.
type digester struct {
	*Ways
	text hash.Hash
	met  map[any]bool
	// happened is what the comparisons did, and inputs has the names that code which ran there uses.
	happened map[event]bool
	inputs   map[*ir.Bound]bool
}

// digest goes into each name that the conditions use. For the rest, a name that compared code uses is an input, as a variable is.
func (w *Ways) digest(c code, happened map[event]bool, inputs map[*ir.Bound]bool) string {
	d := &digester{Ways: w, text: sha256.New(), met: map[any]bool{}, happened: happened}
	d.exprs(c.conditions...)
	d.inputs = inputs
	d.exprs(c.values...)
	d.stmts(c.body)
	return fmt.Sprintf("%.4x", d.text.Sum(nil))
}

func (d *digester) say(words ...any) { fmt.Fprintln(d.text, words...) }

func (d *digester) isNew(thing any) bool {
	defer func() { d.met[thing] = true }()
	return !d.met[thing]
}

func (d *digester) variable(v *ir.Var) { d.say(v.Short, v.Durable, v.Lazy, v.Ghost) }

func (d *digester) names(bound ...*ir.Bound) {
	for _, b := range bound {
		d.say(b.Name)
	}
}

func (d *digester) stmts(body []ir.Stmt) {
	d.say(len(body))
	for _, s := range body {
		d.say(fmt.Sprintf("%T", s))
		if view, _ := ir.Access(s); view != nil {
			d.say(view.Var.Short, view.Macro)
		}
		switch s := s.(type) {
		case *ir.Assign:
			d.variable(s.Var)
			d.say(s.Edit, len(s.Path))
		case *ir.Let:
			d.names(s.Name)
		case *ir.Choose:
			d.names(s.Name)
		case *ir.Goto:
			d.goTo(s.Label)
		}
		d.exprs(ir.Operands(s)...)
		for _, block := range ir.Blocks(s) {
			d.stmts(*block)
		}
	}
}

func (d *digester) goTo(label string) {
	d.say(label)
	for _, step := range d.steps[label] {
		if !d.happened[branchEvent(compiled.Branch{Pos: step.Pos, Kind: compiled.Step})] && d.isNew(step) {
			d.stmts(step.Body)
		}
	}
}

func (d *digester) exprs(roots ...*ir.Expr) {
	for _, root := range roots {
		ir.Walk(root, func(e *ir.Expr) bool {
			d.say(e.Op, e.Int, fmt.Sprintf("%q %q", e.Str, e.Names), len(e.Args), len(e.Binders), len(e.Defs))
			for _, b := range e.Binders {
				d.names(b.Names...)
			}
			switch {
			case e.Var != nil:
				d.variable(e.Var)
			case e.Op == ir.OpCall:
				d.say(e.Def.Name)
				if d.isNew([2]any{e.Def.Pos, e.Def.Name}) {
					d.names(e.Def.Params...)
					d.exprs(e.Def.Body)
				}
			case e.Op == ir.OpBound:
				d.names(e.Bound)
				if !d.inputs[e.Bound] && d.isNew(e.Bound) {
					d.exprs(d.lets[e.Bound])
				}
			}
			return true
		})
	}
}
