package coverage

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"slices"

	"instep/internal/checker/compiled"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// This file digests the code of a way, so that its waiver lapses when that code changes, and not when it moves.

// code is what a way stands for, in all expansions of its macro and all calls of its operator.
type code struct {
	at   []ir.Stmt // the statements that decide it
	body []ir.Stmt // what it leads to
}

func (w *ways) note(way event, at ir.Stmt, body []ir.Stmt) {
	old := w.code[way]
	w.code[way] = code{append(old.at, at), append(old.body, body...)}
}

// noteStep notes the names that a step binds, and the code of each of its branches.
func (w *ways) noteStep(step *ir.Step) {
	w.steps[step.Label] = append(w.steps[step.Label], step)
	w.all = append(w.all, step.Body...)
	w.noteBranch(compiled.Branch{Pos: step.Pos, Kind: compiled.Step}, nil, step.Body)
}

func (w *ways) noteBranch(b compiled.Branch, at ir.Stmt, body []ir.Stmt) {
	w.note(branchEvent(b), at, body)
	name, _ := nameOf(w.source, b)
	for _, s := range body {
		w.within[s] = append(slices.Clip(w.within[at]), name)
		w.noteArms(s)
		switch s := s.(type) {
		case *ir.Let:
			w.lets[s.Name] = s.Value
			w.origins.add(s.Name, s.Value)
		case *ir.Read:
			w.origins.addRead(s.Into, w.layout.ResourceOf(s.View.Var))
		case *ir.Choose:
			w.ranges[s.Name] = ir.Operands(s)
			w.origins.add(s.Name, s.Set)
		case *ir.If:
			w.noteBranch(compiled.Branch{Pos: s.Pos, Kind: compiled.If}, s, s.Then)
			w.noteBranch(compiled.Branch{Pos: s.Pos, Kind: compiled.If, Index: 1}, s, s.Else)
		case *ir.For:
			w.ranges[s.Name] = ir.Operands(s)
			w.origins.add(s.Name, s.From, s.To)
			w.noteBranch(compiled.Branch{Pos: s.Pos, Kind: compiled.For}, s, s.Body)
		case *ir.Either:
			for _, b := range s.Branches {
				w.noteBranch(compiled.Branch{Pos: b.Pos, Kind: compiled.Either}, s, b.Body)
			}
		}
	}
}

// noteArms makes s, with the arguments of its calls, the code of each arm of an IF or a CASE that it evaluates.
func (w *ways) noteArms(s ir.Stmt) {
	followed := map[*ir.Bound]bool{}
	var visit func(e *ir.Expr)
	visit = func(e *ir.Expr) {
		if e.Op == ir.OpBound && !followed[e.Bound] {
			followed[e.Bound] = true
			ir.Reach(visit, w.lets[e.Bound])
		}
		for i := 0; (e.Op == ir.OpIf || e.Op == ir.OpCase) && i < len(e.Args); i += 2 {
			arm := branchEvent(compiled.Branch{Pos: e.Pos, Kind: compiled.Condition, Index: i / 2})
			if _, isMissed := w.missed[arm]; isMissed {
				w.note(arm, s, []ir.Stmt{s})
			}
		}
	}
	ir.Reach(visit, ir.Operands(s)...)
}

// flushedViews describes each place in the source that has one.
func (w *ways) flushedViews() []string {
	places := map[diag.Pos]string{}
	ir.ReachStmts(w.all, func(e *ir.Expr) {
		if e.Op == ir.OpFlushed {
			places[e.Pos] = "Flushed(" + e.Args[0].Var.Short + ")"
		}
	})
	return slices.Collect(maps.Values(places))
}

// levelParts names the constants that the design's level is made of, such as a list of its new commands.
func (w *ways) levelParts() map[string]bool {
	parts := map[string]bool{}
	ir.ReachStmts(w.all, func(level *ir.Expr) {
		if level.Op != ir.OpCall || calledName(level) != w.settings.Level {
			return
		}
		ir.Reach(func(e *ir.Expr) {
			if e.Op == ir.OpCall && len(e.Args) == 0 && w.constants.program.IsConstant(e) {
				parts[e.Def.Name] = true
			}
		}, level)
	})
	return parts
}

// digester spells out a way down to the variables and their initial values: with the operators that it calls,
// the names that it uses, and the steps that only it goes to.
type digester struct {
	*ways
	text hash.Hash
	met  map[any]bool
	free map[string]bool // the definitions whose bodies are left out
}

// digest includes the design's splits, since a new one can change what the way finds in a variable.
func (w *ways) digest(way event, splits []string) string {
	d := &digester{ways: w, text: sha256.New(), met: map[any]bool{}}
	d.say(splits, way.mode)
	c := w.code[way]
	if way.mode != "" || way.outcome.isConstant {
		c = code{body: w.all} // its value may matter anywhere
	}
	if w.isGuard[way] && len(c.body) == 0 {
		d.free = w.levelParts() // its waiver is for every level, or each added command would end it
	}
	for _, s := range c.at {
		d.say(w.within[s])
		d.exprs(ir.Operands(s)...)
	}
	d.stmts(c.body)
	return fmt.Sprintf("%.4x", d.text.Sum(nil))
}

func (d *digester) say(words ...any) { fmt.Fprintln(d.text, words...) }

func (d *digester) isNew(thing any) bool {
	defer func() { d.met[thing] = true }()
	return !d.met[thing]
}

func (d *digester) variable(v *ir.Var) {
	d.say(v.Short, v.Durable, v.Lazy, v.Ghost)
	if !v.Ghost && d.isNew(v) {
		d.exprs(cmp.Or(v.Own, v.Init))
	}
}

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
				// A waiver is for groups of every size.
				if calledName(e) != d.settings.Replicas && !d.free[e.Def.Name] && d.isNew([2]any{e.Def.Pos, e.Def.Name}) {
					d.names(e.Def.Params...)
					d.exprs(e.Def.Body)
				}
			case e.Op == ir.OpBound:
				d.names(e.Bound)
				if d.isNew(e.Bound) {
					d.exprs(d.lets[e.Bound])
					d.exprs(d.ranges[e.Bound]...)
				}
			}
			return true
		})
	}
}
