package split

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
)

// A step that a constraint drops is in no history, and may be the very step that a split lets through.
// So where the split model runs into a constraint, the unsplit model must run into it too, after the same history.

// overrun is a dropped step. One that takes several requests has an overrun for each.
type overrun struct {
	changed []string // sorted: the design's own variables that it changes, among those that constraints read
	request string   // or "" if it takes none
}

// noteOverruns sums up the dropped steps of g, the graph of a model of design. A client's steps do not count: they only end a history.
func (g *graph) noteOverruns(design, model *ir.Design) {
	var bounded, ports []string
	for _, c := range slices.Concat(design.Model.Constraints, design.Model.ActionConstraints) {
		for _, v := range ir.Mentions(c.Expr) {
			bounded = append(bounded, v.Name)
		}
	}
	for _, p := range design.Processes {
		for _, v := range p.Views {
			if v.Standard && layout.View(v.Macro).ReadsRequests() {
				ports = append(ports, v.Var.Name)
			}
		}
	}
	g.overruns = map[uint32][]overrun{}
	for state, drops := range g.Dropped {
		for _, d := range drops {
			if actsIn(g.notes[d.Label]) != "" {
				continue
			}
			isFault := slices.ContainsFunc(g.notes[d.Label], func(n fault.Note) bool { return n.Kind == fault.Fault })
			var changed, requests []string
			for _, c := range g.Edits(d) {
				name := model.Vars[c.Var].Name
				if slices.Contains(bounded, name) {
					changed = append(changed, name)
				}
				if slices.Contains(ports, name) && !isFault {
					left := waiting(c.After)
					requests = append(requests, slices.DeleteFunc(waiting(c.Before), func(r string) bool { return slices.Contains(left, r) })...)
				}
			}
			slices.Sort(changed)
			changed = slices.Compact(changed)
			if requests == nil {
				requests = []string{""}
			}
			for _, r := range requests {
				g.overruns[state] = append(g.overruns[state], overrun{changed, r})
			}
		}
	}
	g.Dropped = nil
}

// waiting describes the requests in a port, or in one node's end of it.
func waiting(port value.Value) (all []string) {
	if port.IsRecord() {
		if requests, ok := port.Get(value.String("requests")); ok {
			for _, r := range requests.Items() {
				all = append(all, r.String())
			}
			return all
		}
	}
	if port.IsFunc() {
		for _, end := range port.Items() {
			all = append(all, waiting(end)...)
		}
	}
	return all
}

func (o overrun) covers(other overrun) bool {
	return (other.request == "" || other.request == o.request) &&
		!slices.ContainsFunc(other.changed, func(name string) bool { return !slices.Contains(o.changed, name) })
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
	if l.request != "" {
		step += " for the request " + l.request
	}
	if len(l.changed) > 0 {
		step += " that changes " + strings.Join(l.changed, " and ")
	}
	if len(l.history) > 0 {
		when = "after " + strings.ReplaceAll(strings.Join(l.history, "; "), "\n", "; ")
	}
	return fmt.Sprintf("a constraint of %s drops %s in the split model alone, so that step was not compared; widen the constraint. It comes %s", config, step, when)
}
