package coverage

import (
	"path/filepath"

	"instep/internal/checker/compiled"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
)

// fallbackIn names the fallback of e, if e is a TryOr whose fallback is no constant. Nodes compute that, and no model does.
func fallbackIn(source *compiled.Source, e *ir.Expr) (name string, found bool) {
	if e.Op != ir.OpCall || len(e.Args) != 2 || filepath.Dir(e.Def.Pos.File) != lower.StandardDir ||
		!ir.ReachesOp(e.Def.Body, ir.OpDefined) || ir.DependsOnlyOn(e.Args[1]) {
		return "", false
	}
	at, written := source.Exprs[e.Pos]
	return at.Name("the fallback of " + at.Text), written
}

// findFallback notes a fallback. It leaves e as it is.
func (f *finder) findFallback(e *ir.Expr) *ir.Expr {
	if name, found := fallbackIn(f.source, e); found {
		f.add(e.Pos, name, "this runs in no model: "+name, "test for the error with an IF, so that a check can take both ways, or fall back on a constant")
	}
	return e
}

// requireFallback is findFallback for the judging of splits.
func (w *ways) requireFallback(e *ir.Expr) {
	if name, found := fallbackIn(w.source, e); found {
		w.miss(branchEvent(compiled.Branch{Pos: e.Pos, Kind: compiled.Condition, Index: 1}), e.Pos, name)
	}
}
