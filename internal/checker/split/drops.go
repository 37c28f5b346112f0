package split

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/ir"
)

// A step that a constraint drops is in no history, and may be the very step that a split lets through.
// So where the split model runs into a constraint, the unsplit model must run into it too, after the same history.

// overrun is the sorted names of the variables that a dropped step changes, among the design's own that constraints read.
type overrun []string

// noteOverruns sums up the dropped steps of g, the graph of a model of design. A client's steps do not count: they only end a history.
func (g *graph) noteOverruns(design, model *ir.Design) {
	var bounded []string
	for _, c := range slices.Concat(design.Model.Constraints, design.Model.ActionConstraints) {
		for _, v := range ir.Mentions(c.Expr) {
			bounded = append(bounded, v.Name)
		}
	}
	g.overruns = map[uint32][]overrun{}
	for state, drops := range g.Dropped {
		for _, d := range drops {
			if actsIn(g.notes[d.Label]) != "" {
				continue
			}
			var o overrun
			for _, i := range d.Changed {
				if name := model.Vars[i].Name; slices.Contains(bounded, name) {
					o = append(o, name)
				}
			}
			slices.Sort(o)
			g.overruns[state] = append(g.overruns[state], o)
		}
	}
	g.Dropped = nil
}

func (o overrun) covers(other overrun) bool {
	return !slices.ContainsFunc(other, func(name string) bool { return !slices.Contains(o, name) })
}

// loneOverrun is one that only the split model has after a history.
type loneOverrun struct {
	overrun
	history []string
}

// findLoneOverrun looks at the states that a history leads to in each model. It gives nil if the worlds have each overrun of the states.
func findLoneOverrun(history []string, split *graph, states []uint32, unsplit *graph, worlds []world) *loneOverrun {
	var matched []overrun
	for _, state := range states {
		for _, o := range split.overruns[state] {
			covers := func(other overrun) bool { return other.covers(o) }
			if slices.ContainsFunc(matched, covers) {
				continue
			}
			if !slices.ContainsFunc(worlds, func(w world) bool { return slices.ContainsFunc(unsplit.overruns[uint32(w)], covers) }) {
				return &loneOverrun{o, history}
			}
			matched = append(matched, o)
		}
	}
	return nil
}

func (l *loneOverrun) reason(config string) string {
	step, when := "a step", "before any request"
	if len(l.overrun) > 0 {
		step += " that changes " + strings.Join(l.overrun, " and ")
	}
	if len(l.history) > 0 {
		when = "after " + strings.ReplaceAll(strings.Join(l.history, "; "), "\n", "; ")
	}
	return fmt.Sprintf("a constraint of %s drops %s in the split model alone, so that step was not compared; widen the constraint. It comes %s", config, step, when)
}
