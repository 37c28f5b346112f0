// Package replay runs recorded steps again, on the state of one node.
//
// A Program makes Nodes. A Node's World supplies the choices and inputs of the recording, so a
// Replay has one path through its step: it edits the variables in place, undoes nothing, and
// folds what it does into a chain of digests. A Probe instead tries every way through a step,
// and changes nothing, to find whether an idle node could have moved.
//
// What an expression means comes from package eval. Nothing here is shared with generated code.
package replay

import (
	"sync"

	"instep/internal/checker/compiled"
	"instep/internal/front/ir"
	"instep/internal/front/optimise"
	"instep/internal/model/eval"
)

// Program is what the nodes of one design share.
type Program struct {
	*eval.Program
	// Entered, if set before a step first runs, is told when a node first enters a step or a branch of a statement.
	Entered func(compiled.Branch)

	rewrites sync.Map // *ir.Step to a function that gives its optimise.Rewritten
	uses     sync.Map // *ir.Process to its uses
}

// New prepares to replay d.
func New(d *ir.Design) *Program { return &Program{Program: eval.New(d)} }

// rewritten optimises a step once for all nodes.
func (p *Program) rewritten(step *ir.Step) optimise.Rewritten {
	once, _ := p.rewrites.LoadOrStore(step, sync.OnceValue(func() optimise.Rewritten { return optimise.Step(step) }))
	return once.(func() optimise.Rewritten)()
}

// uses is the variables that a process puts into, and those of which it asks for Flushed.
type uses struct{ put, flushed map[*ir.Var]bool }

func (p *Program) usesOf(process *ir.Process) uses {
	if known, ok := p.uses.Load(process); ok {
		return known.(uses)
	}
	u := uses{map[*ir.Var]bool{}, map[*ir.Var]bool{}}
	for _, step := range process.Steps {
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			if s, ok := s.(*ir.Assign); ok && s.Edit == ir.EditPut && len(s.Path) == 0 {
				u.put[s.Var] = true
			}
		})
		ir.ReachStmts(step.Body, func(e *ir.Expr) {
			if e.Op == ir.OpFlushed {
				u.flushed[e.Args[0].Var] = true
			}
		})
	}
	p.uses.Store(process, u)
	return u
}
