package split

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"instep/internal/checker/coverage"
	"instep/internal/checker/explore"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/source"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
)

// models is the two models of one configuration, with the design's own clients or with a stranger.
type models struct {
	*judge
	config    string
	design    *ir.Design
	probed    *ir.Design // for the split model, whose steps are the evidence
	probes    *coverage.Probes
	bounds    fault.Bounds
	stranger  *fault.Stranger
	unhurried bool   // the unsplit model leaves out Urgent
	stamp     string // if the outcome is to be remembered

	outcome
	// uncompared tells of a step that only the split model has, and that a constraint drops. A later comparison may still refuse.
	uncompared string
}

// errTooLarge means that a stranger, or the lack of Urgent, gives a model too many states.
var errTooLarge = errors.New("the model is too large")

func (j *judge) modelsOf(config string) (m *models, err error) {
	if _, err := source.Stat(config); err != nil {
		return nil, diag.List{diag.Errorf(diag.Pos{File: config}, "judging the design's splits needs bounds: %v", err)}
	}
	m = &models{judge: j, config: config}
	// A branch that is never compiled, or a start that no node has, must not explain what a split does.
	deployed := j.project.Sampled().Deployed(config, j.opts.Lib)
	if m.design, err = lower.Load(deployed); err != nil {
		return nil, err
	}
	if m.probed, err = lower.Load(deployed); err != nil {
		return nil, err
	}
	if m.probes, err = coverage.ProbeWays(m.probed, j.project.Settings, config); err != nil {
		return nil, err
	}
	if m.bounds, err = fault.BoundsOf(m.design); err == nil && j.opts.remember {
		m.stamp, err = m.stampOf()
	}
	return m, err
}

// compareWithAllClients finds the outcome, or ends the pass.
func (m *models) compareWithAllClients() error {
	split, err := m.compare()
	if err != nil || m.Verdict != Pass {
		return err
	}
	menus := menusIn(split)
	for requests := fewestRequests; len(menus) > 0 && requests <= mostRequests && m.Verdict == Pass; requests++ {
		m.stranger = &fault.Stranger{Requests: requests, Ports: menus}
		if _, err := m.compare(); errors.Is(err, errTooLarge) {
			m.TooMany = requests
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// needsBreaks reports whether a broken connection can show the nodes what their clients do not.
// A stranger closes at any time. To nodes that read no closings, a break is only a client that goes on elsewhere.
func (m *models) needsBreaks() bool {
	return m.stranger == nil && len(closingsReadBy(m.design.Processes)) > 0
}

// closingsReadBy lists the ports that the processes map via PortClosed.
func closingsReadBy(processes []*ir.Process) (ports []*ir.Var) {
	for _, p := range processes {
		for _, v := range p.Views {
			if v.Standard && layout.View(v.Macro) == layout.PortClosed {
				ports = append(ports, v.Var)
			}
		}
	}
	return ports
}

func (m *models) model(mode fault.Mode) (*ir.Design, error) {
	design := m.design
	if mode == fault.Split {
		design = m.probed
	}
	return fault.Apply(design, m.project.Settings, fault.Options{
		Mode: mode, Observe: true, Splits: m.declared, Stranger: m.stranger, Breaks: m.needsBreaks(),
		Unhurried: m.unhurried, Reconnects: m.stranger == nil && coverage.MayReconnect(m.project.Settings),
	})
}

// graph explores one of the two models, with nothing to check on the way.
func (m *models) graph(mode fault.Mode, name string) (*graph, error) {
	model, err := m.model(mode)
	if err != nil {
		return nil, err
	}
	opts := explore.Options{Workers: m.opts.Workers, Progress: m.opts.Progress}
	if m.unhurried {
		m.opts.say("%s: exploring the %s without Urgent", m.config, name)
		opts.MaxStates = m.opts.mostStates()
	} else if m.stranger == nil {
		m.opts.say("%s: exploring the %s", m.config, name)
	} else {
		m.opts.say("%s: exploring the %s, with any %d requests", m.config, name, m.stranger.Requests)
		opts.MaxStates = m.opts.mostStates()
	}
	whole := model.Model
	// A symmetry or a view would merge states whose histories differ.
	model.Model = ir.Model{Init: whole.Init, Next: whole.Next, Constraints: whole.Constraints, ActionConstraints: whole.ActionConstraints}
	labelled, err := explore.Labelled(m.ctx, model, opts)
	if opts.MaxStates > 0 && errors.Is(err, explore.ErrIncomplete) && m.ctx.Err() == nil {
		return nil, errTooLarge
	} else if err != nil {
		return nil, err
	}
	// A protocol with one reply for each request puts them in order itself.
	g := newGraph(labelled, func(port string) bool { return !m.project.Resources[port].RepliesOnce() })
	// With urgent work, the unsplit model may need an earlier restart just to keep a node from a step.
	g.showFaults(len(m.bounds.Urgent) == 0)
	g.noteOverruns(m.design, model)
	return g, nil
}

// compare judges the splits on these models, and gives the split one.
func (m *models) compare() (split *graph, err error) {
	unsplit, err := m.graph(fault.Unsplit, "unsplit model")
	if err != nil {
		return nil, err
	}
	// A stranger may well stop a node. The graphs lack such steps, and the rest of them is still compared.
	if f := unsplit.Failure; f != nil && m.stranger == nil {
		m.giveUp("the design fails even without its splits, at the end of this trace")
		m.Errors = f.Errors
		m.Trace = f.Trace
		return nil, nil
	}
	if split, err = m.graph(fault.Split, "split model"); err != nil {
		return nil, err
	}
	extra, lone, classes := extraHistory(m.ctx, split, unsplit)
	if slices.ContainsFunc(extra, func(event string) bool { return strings.HasSuffix(event, fault.LostWitness) }) {
		// A node can lose its witness in this way even without splits. That model is larger, so it comes second.
		wider, err := m.graph(fault.UnsplitLosingWitness, "unsplit model with lost witnesses")
		if err != nil {
			return nil, err
		}
		if wider.Failure == nil || m.stranger != nil {
			unsplit = wider
			extra, lone, classes = extraHistory(m.ctx, split, unsplit)
		}
	}
	if extra != nil && m.stranger == nil && len(m.bounds.Urgent) > 0 {
		// Urgent only makes a model smaller, so a history that the whole unsplit model has is legal.
		calm := *m
		calm.unhurried = true
		if wider, err := calm.graph(fault.Unsplit, "unsplit model"); err != nil && !errors.Is(err, errTooLarge) {
			return nil, err
		} else if err == nil && wider.Failure == nil {
			if still, widerLone, widerClasses := extraHistory(m.ctx, split, wider); still == nil {
				unsplit, extra, lone, classes = wider, nil, widerLone, widerClasses
			}
		}
	}
	done := Comparison{Bounds: m.bounds.String(), UnsplitStates: unsplit.States(), SplitStates: split.States(), Classes: classes}
	if m.stranger != nil {
		done.AnyRequests = m.stranger.Requests
	}
	m.Comparisons = append(m.Comparisons, done)
	switch {
	case m.ctx.Err() != nil:
	case extra != nil:
		m.refuseHistory(split, extra)
	case split.Failure != nil && unsplit.Failure == nil:
		m.Errors = split.Failure.Errors
		m.Trace = split.Failure.Trace
		m.refuse(nil, "a node stops, which it never does in the unsplit design, within the bounds of "+m.config)
	default:
		if lone != nil {
			m.uncompared = cmp.Or(m.uncompared, lone.reason(m.config))
		}
		m.noteHardCases(split)
	}
	return split, nil
}

func (m *models) refuseHistory(split *graph, history []string) {
	path, _ := split.pathOf(history)
	m.History = split.describe(path)
	m.Trace = split.Trace(path)
	reason := "clients can see a history that the unsplit design does not have, within the bounds of " + m.config
	if m.stranger != nil {
		reason += "; the design's own clients do not send their requests so, but a real client may"
	}
	if model := m.design.Model; len(m.bounds.Urgent) > 0 || len(model.Constraints)+len(model.ActionConstraints) > 0 {
		reason += "; if it is a legal history, Urgent or a constraint keeps the unsplit model from it"
	}
	m.refuse(split.along(path), reason)
}

func (m *models) noteHardCases(split *graph) {
	pipelined := split.pipelined()
	isHard := false
	for n, c := range slices.Concat(m.cases...) {
		if (!isHard || !slices.Contains(m.Reached, n)) && c.occursIn(m.ctx, split) {
			m.Reached = append(m.Reached, n)
			isHard = true
		}
		if !slices.Contains(m.Pipelined, n) && c.meets(split, pipelined) {
			m.Pipelined = append(m.Pipelined, n)
		}
	}
	if isHard {
		m.Hit = append(m.Hit, split.Hit...)
		m.Broken = append(m.Broken, split.brokenPorts()...)
	}
}

// brokenPorts lists the ports on which a step of g breaks a connection.
func (g *graph) brokenPorts() (ports []string) {
	seen := newBitset(len(g.notes))
	for _, e := range g.Edges {
		if !seen.add(e.Label) {
			continue
		}
		for _, n := range g.notes[e.Label] {
			if n.Kind == fault.Break {
				ports = append(ports, n.Node.Text())
			}
		}
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}
