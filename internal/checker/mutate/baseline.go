package mutate

import (
	"context"
	"time"

	"instep/internal/checker/check"
	"instep/internal/checker/compiled"
	"instep/internal/checker/explore"
	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// baseline is one check, and how it went on the design as it is.
type baseline struct {
	project.Check
	result  *explore.Result
	cost    time.Duration // its time, multiplied by its workers
	stops   int           // the assignments at which a node would have stopped
	reaches map[site]bool // what it evaluated; a mutant of anything else would pass it

	// What its runs on mutants have achieved, under the lock of the campaign.
	runs, kills int
}

// runBaseline runs c with a probe at each site that has a mutant.
func runBaseline(ctx context.Context, p *project.Project, c project.Check, mutants []*Mutant, opts Options) (*baseline, error) {
	b := &baseline{Check: c, reaches: map[site]bool{}}
	numbers := map[site]int{}
	for i, m := range mutants {
		numbers[m.site] = i
	}
	probe := func(at site) *ir.Expr {
		if n, ok := numbers[at]; ok {
			return &ir.Expr{Op: ir.OpProbe, Int: int64(n)}
		}
		return nil
	}
	probes := compiled.Rewriter{
		Expr: func(e *ir.Expr) *ir.Expr {
			if probe := probe(exprSite(e)); probe != nil {
				return compiled.Probed(probe, e)
			}
			return e
		},
		Stmt: func(s ir.Stmt) []ir.Stmt {
			if probe := probe(stmtSite(s)); probe != nil {
				return []ir.Stmt{compiled.ProbeStmt(probe), s}
			}
			return []ir.Stmt{s}
		},
		// A probe would make the evaluator compute a constant again and again.
		Constant: func(e *ir.Expr) {
			ir.Reach(func(e *ir.Expr) { b.reaches[exprSite(e)] = true }, e)
		},
	}
	d, err := check.LoadEdited(p, c, opts.Lib, func(d *ir.Design) { probes.Rewrite(d, p.Settings) })
	if err != nil {
		return nil, err
	}
	start := time.Now()
	b.result, err = check.Explore(ctx, d, c, explore.Options{Workers: opts.Workers})
	if err != nil {
		return nil, err
	}
	b.cost = time.Since(start) * time.Duration(opts.Workers)
	stops, _ := check.Misses(b.result.Misses, d, p.Settings)
	b.stops = len(stops)
	for _, n := range b.result.Hit {
		b.reaches[mutants[n].site] = true
	}
	return b, nil
}

// yield estimates the mutants that the check kills in a second, in turns of this length or, if that is 0, in whole runs.
func (b *baseline) yield(turn time.Duration) float64 {
	cost := b.cost
	if turn > 0 {
		cost = min(cost, turn)
	}
	return float64(b.kills+1) / float64(b.runs+2) / cost.Seconds()
}
