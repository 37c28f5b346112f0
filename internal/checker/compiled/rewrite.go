// Package compiled finds the part of a design that its nodes run: the steps of
// their processes and the operators that those call, without ghosts, assertions
// and the models of resources. It can change that part alone. An operator that a
// property calls too is copied, so the property keeps its meaning.
package compiled

import (
	"path/filepath"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
)

// Processes lists the processes of d that nodes run.
func Processes(d *ir.Design, settings project.Settings) []*ir.Process {
	return slices.DeleteFunc(slices.Clone(d.Processes), func(p *ir.Process) bool {
		return !p.CanRun() || slices.Contains(settings.ModelOnly, p.Name)
	})
}

// IsMachineAlone reports whether d is a model of a library's user that has no nodes. Its steps then call the compiled operators directly.
func IsMachineAlone(d *ir.Design, settings project.Settings) bool {
	return settings.Sample.Hooks != nil && len(d.Processes) == 0
}

// BranchKind says what a Branch is a branch of.
type BranchKind uint8

// The kinds of branch, with the meaning of Branch.Index.
const (
	Step      BranchKind = iota // a whole step, at its label
	Either                      // at the branch's first statement
	If                          // an if or a while: 0 if the condition is true, and else 1
	Condition                   // an IF or a CASE: the number of the arm, from 0
	For                         // the body of a for
)

// Branch is a way that compiled code can go. All expansions of a macro have the same branches.
type Branch struct {
	Pos   diag.Pos
	Kind  BranchKind
	Index int
}

// Rewriter goes through compiled code. It passes over what cannot run: a branch
// that the constants rule out, one with `await FALSE` or `assert FALSE`, and a
// label that nothing goes to. Any of its functions may be nil.
type Rewriter struct {
	// Enter says whether to go into a branch, and gives a probe to put at its start, or nil.
	// idle says that the step then does nothing but read.
	Enter func(b Branch, idle bool) (enter bool, probe *ir.Expr)
	// Stmt gives what replaces s, whose parts are rewritten. It may change s.
	Stmt func(s ir.Stmt) []ir.Stmt
	// Expr gives what replaces e, which is a copy whose parts are rewritten. It may change e.
	Expr func(e *ir.Expr) *ir.Expr
	// Constant, if set, is given each constant expression, which is then left as it is.
	Constant func(e *ir.Expr)

	program *eval.Program
	machine *eval.Machine
	exprs   map[*ir.Expr]*ir.Expr
	defs    map[*ir.Def]*ir.Def
	used    map[*ir.Bound]bool
	idle    map[*[]ir.Stmt]bool
	labels  []string // that the process at hand can go to
}

func (r *Rewriter) start(d *ir.Design) {
	r.program = eval.New(d)
	r.machine = r.program.Machine()
	r.exprs = map[*ir.Expr]*ir.Expr{}
	r.defs = map[*ir.Def]*ir.Def{}
	r.used = map[*ir.Bound]bool{}
}

// Rewrite changes the steps of d in place, so d must be fresh from the lowering.
func (r Rewriter) Rewrite(d *ir.Design, settings project.Settings) {
	r.start(d)
	if IsMachineAlone(d, settings) {
		d.Model.Next = r.expr(d.Model.Next)
	}
	for _, p := range Processes(d, settings) {
		r.labels = []string{p.Steps[0].Label}
		for i := 0; i < len(r.labels); i++ {
			for _, step := range p.Steps {
				if step.Label == r.labels[i] {
					r.idle = idleBranches(step)
					r.branch(Branch{step.Pos, Step, 0}, &step.Body)
				}
			}
		}
	}
}

// RewriteExpr gives a rewritten copy of one of d's expressions.
func (r Rewriter) RewriteExpr(d *ir.Design, e *ir.Expr) *ir.Expr {
	r.start(d)
	return r.expr(e)
}

// ProbeStmt is a statement that only evaluates probe.
func ProbeStmt(probe *ir.Expr) ir.Stmt {
	return &ir.Let{Name: &ir.Bound{Name: "probe"}, Value: probe}
}

// Probed is an expression that evaluates probe and has the value of e.
func Probed(probe, e *ir.Expr) *ir.Expr {
	return &ir.Expr{Op: ir.OpCase, Pos: e.Pos, Args: []*ir.Expr{probe, e}}
}

func (r *Rewriter) enter(b Branch, idle bool) (bool, *ir.Expr) {
	if r.Enter == nil {
		return true, nil
	}
	return r.Enter(b, idle)
}

func (r *Rewriter) branch(b Branch, body *[]ir.Stmt) {
	if slices.ContainsFunc(*body, neverPasses) {
		return
	}
	enter, probe := r.enter(b, r.idle[body])
	var rewritten []ir.Stmt
	// Going backwards finds the uses of a name before its binding.
	for _, s := range slices.Backward(*body) {
		replacement := []ir.Stmt{s}
		if enter && r.stmt(s) && r.Stmt != nil {
			replacement = r.Stmt(s)
		}
		rewritten = append(replacement, rewritten...)
	}
	if probe != nil {
		rewritten = slices.Insert(rewritten, 0, ProbeStmt(probe))
	}
	*body = rewritten
}

// stmt rewrites the parts of s, and reports whether s is compiled code.
func (r *Rewriter) stmt(s ir.Stmt) bool {
	if let, ok := s.(*ir.Let); ok && r.used[let.Name] {
		let.Value = r.expr(let.Value)
		return true
	} else if ir.OnlyObserves(s) {
		return false
	}
	switch s := s.(type) {
	case *ir.Await:
		s.Cond = r.expr(s.Cond)
	case *ir.If:
		holds := r.decided(s.Cond)
		if holds != value.False {
			r.branch(Branch{s.Pos, If, 0}, &s.Then)
		}
		if holds != value.True {
			r.branch(Branch{s.Pos, If, 1}, &s.Else)
		}
		s.Cond = r.expr(s.Cond)
	case *ir.Either:
		for i := range s.Branches {
			r.branch(Branch{s.Branches[i].Pos, Either, 0}, &s.Branches[i].Body)
		}
	case *ir.For:
		r.branch(Branch{s.Pos, For, 0}, &s.Body)
		s.From = r.expr(s.From)
		s.To = r.expr(s.To)
	case *ir.Choose:
		s.Set = r.expr(s.Set)
	case *ir.Goto:
		if !slices.Contains(r.labels, s.Label) {
			r.labels = append(r.labels, s.Label)
		}
	case *ir.Assign:
		s.Path = r.list(s.Path)
		s.Value = r.expr(s.Value)
		s.Args = r.list(s.Args)
	case *ir.Read:
		s.Index = r.expr(s.Index)
		r.keys(s.Model)
	case *ir.Write:
		s.Index = r.expr(s.Index)
		s.Value = r.expr(s.Value)
		r.keys(s.Model)
	}
	return true
}

// keys rewrites the index of a resource where its model uses it. The lowering shares that expression.
func (r *Rewriter) keys(model []ir.Stmt) {
	var replace func(e *ir.Expr) *ir.Expr
	replace = func(e *ir.Expr) *ir.Expr {
		if rewritten := r.exprs[e]; rewritten != nil || e == nil {
			return rewritten
		}
		// The model belongs to this one read or write, so it can be changed in place.
		for i, arg := range e.Args {
			e.Args[i] = replace(arg)
		}
		for i, b := range e.Binders {
			e.Binders[i].Set = replace(b.Set)
		}
		for _, d := range e.Defs {
			d.Body = replace(d.Body)
		}
		return e
	}
	ir.WalkStmts(model, func(s ir.Stmt) {
		switch s := s.(type) {
		case *ir.Let:
			s.Value = replace(s.Value)
		case *ir.Assign:
			for i, key := range s.Path {
				s.Path[i] = replace(key)
			}
			s.Value = replace(s.Value)
		default:
			for _, e := range ir.Operands(s) {
				replace(e)
			}
		}
	})
}

// decided is the value of a condition if that is constant, and else None.
func (r *Rewriter) decided(condition *ir.Expr) value.Value {
	if r.program.IsConstant(condition) {
		if v, err := r.machine.Const(condition); err == nil {
			return v
		}
	}
	return value.None
}

func (r *Rewriter) list(exprs []*ir.Expr) []*ir.Expr {
	exprs = slices.Clone(exprs)
	for i, e := range exprs {
		exprs[i] = r.expr(e)
	}
	return exprs
}

func (r *Rewriter) expr(e *ir.Expr) *ir.Expr {
	if rewritten, ok := r.exprs[e]; ok || e == nil {
		return rewritten
	}
	copied := new(*e)
	r.used[e.Bound] = true
	if r.Constant != nil && r.program.IsConstant(e) {
		r.Constant(e)
		return e
	}
	copied.Defs = slices.Clone(e.Defs)
	for i, d := range e.Defs {
		copied.Defs[i] = new(*d)
		r.defs[d] = copied.Defs[i]
	}
	for _, d := range copied.Defs {
		d.Body = r.expr(d.Body)
	}
	if isAssertedOf(e) {
		copied.Defs = append(copied.Defs, e.Defs...)
	}
	copied.Def = r.def(e.Def)
	copied.Binders = slices.Clone(e.Binders)
	for i, b := range e.Binders {
		copied.Binders[i].Set = r.expr(b.Set)
	}
	switch e.Op {
	case ir.OpIf, ir.OpCase:
		copied.Args = r.arms(e)
	case ir.OpAssert:
	default:
		copied.Args = r.list(e.Args)
	}
	if r.Expr != nil {
		copied = r.Expr(copied)
	}
	r.exprs[e] = copied
	return copied
}

// isAssertedOf reports whether e is a LET with a definition that an assertion in it uses. That is not rewritten, so it needs the original.
func isAssertedOf(e *ir.Expr) (found bool) {
	ir.Walk(e, func(inner *ir.Expr) bool {
		found = found || inner.Op == ir.OpAssert && ir.Reaches(inner, func(use *ir.Expr) bool { return slices.Contains(e.Defs, use.Def) })
		return e.Defs != nil && !found
	})
	return found
}

// arms rewrites the operands of an IF or a CASE, which have the same order.
func (r *Rewriter) arms(e *ir.Expr) []*ir.Expr {
	args := slices.Clone(e.Args)
	for i := 0; i < len(args); i += 2 {
		holds := value.True
		arm := i
		if i+1 < len(args) {
			holds = r.decided(args[i])
			arm = i + 1
			args[i] = r.expr(args[i])
		}
		if holds != value.False && !failsAssertion(args[arm]) {
			enter, probe := r.enter(Branch{e.Pos, Condition, i / 2}, false)
			if enter {
				args[arm] = r.expr(args[arm])
			}
			if probe != nil {
				args[arm] = Probed(probe, args[arm])
			}
		}
		if holds == value.True {
			break
		}
	}
	return args
}

func (r *Rewriter) def(d *ir.Def) *ir.Def {
	if copied := r.defs[d]; copied != nil {
		return copied
	} else if d == nil || filepath.Dir(d.Pos.File) == lower.StandardDir {
		return d
	}
	copied := new(*d)
	r.defs[d] = copied
	copied.Body = r.expr(d.Body)
	return copied
}
