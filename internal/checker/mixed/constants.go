package mixed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/internal/model/migrate"
	"instep/internal/model/plain"
	"instep/runtime/schema"
)

// A configuration gives a constant a small value of its own, so both versions' models may have the same
// one although the deployed values differ. This file carries each such change into the models.

// pair is one thing for each version: the old one's, and then the new one's.
type pair[T any] [2]T

var sideNames = pair[string]{"old", "new"}

// change is a constant that the nodes of both versions use, and that is deployed with different values.
// A definition without parameters or variables counts as a constant.
type change struct {
	names    pair[string] // which differ if it was renamed
	deployed pair[value.Value]
	// opaque says that it is too large to evaluate, so that only its definitions can be compared.
	opaque bool
}

func (c change) String() string {
	name := strings.Join(slices.Compact(c.names[:]), ", now ")
	if c.opaque {
		return name + " changes"
	}
	return fmt.Sprintf("%s changes from %s to %s", name, c.deployed[0].Brief(40), c.deployed[1].Brief(40))
}

// nodeCode is the part of a lowered version that nodes run.
type nodeCode struct {
	*ir.Design
	mu      sync.Mutex // for the machine: all searches ask the deployed versions for values
	machine *eval.Machine
	nodes   int
	// counts has the constants that count its nodes or its levels, with those numbers. Models have as many as matter.
	counts    map[*ir.Def]int64
	links     []*ir.Var
	sent      []*ir.Var // the links, the mailboxes, and the other resources that carry what a node writes
	steps     []*ir.Step
	defaults  map[string]*ir.Expr // that its migrations give to fields
	rules     []rule              // of its migrations, if the data goes through them
	constants []*ir.Def           // that these or the initial values use, each after those that it is made from
}

// rule is one of a migration.
type rule struct {
	schema.Rule
	def *ir.Def
}

// codeOf finds the nodes' code in a design that has been lowered from v.
func (v Version) codeOf(d *ir.Design, rules []rule) (*nodeCode, error) {
	placed := layout.OfAnyModel(d, v.Project.Settings)
	if placed == nil {
		return nil, fmt.Errorf("the settings do not describe the nodes of %s", d.Name)
	}
	code := &nodeCode{Design: d, machine: eval.New(d).Machine(), rules: rules, counts: map[*ir.Def]int64{}}
	for _, role := range placed.Roles {
		code.nodes++
		if ids, known := code.evaluate(role.Processes[0].IDs); known {
			code.nodes += ids.Len() - 1
		}
		for _, p := range role.Processes {
			code.steps = append(code.steps, p.Steps...)
		}
	}
	for _, role := range placed.Roles {
		code.count(role.Processes[0].IDs, int64(code.nodes))
	}
	for _, r := range placed.Resources {
		if r.Kind.IsLink() {
			code.links = append(code.links, r.Var)
		}
		if r.Kind.IsLink() || r.Kind == layout.KindPort || r.Kind == layout.KindExternal {
			code.sent = append(code.sent, r.Var)
		}
	}
	declared := v.Project.Plain()
	for _, box := range d.Vars {
		if _, isMailbox := declared.Mailboxes[box.Name]; (isMailbox || slices.Contains(declared.Links, box.Name)) && !slices.Contains(code.sent, box) {
			code.sent = append(code.sent, box)
		}
	}
	var used []*ir.Expr
	for _, r := range rules {
		used = append(used, r.def.Body)
	}
	for _, step := range code.steps {
		used = append(used, usedBy(step.Body)...)
	}
	for _, v := range ir.Mentions(used...) {
		used = append(used, v.Init)
	}
	code.addConstants(map[*ir.Def]bool{}, used...)
	return code, nil
}

func (n *nodeCode) count(e *ir.Expr, count int64) {
	ir.Reach(func(e *ir.Expr) {
		if e.Op == ir.OpCall && len(e.Args) == 0 {
			n.counts[e.Def] = count
		}
	}, e)
}

// usedBy lists the expressions that a node evaluates in body.
func usedBy(body []ir.Stmt) (used []*ir.Expr) {
	ir.WalkStmts(body, func(s ir.Stmt) {
		if assign, ok := s.(*ir.Assign); !ok || !assign.Var.Ghost {
			used = append(used, ir.Operands(s)...)
		}
		if view, model := ir.Access(s); view != nil && !view.Standard {
			used = append(used, usedBy(model)...)
		}
	})
	return used
}

func (n *nodeCode) addConstants(met map[*ir.Def]bool, roots ...*ir.Expr) {
	ir.Reach(func(e *ir.Expr) {
		d := e.Def
		if e.Op != ir.OpCall || met[d] || len(d.Params) > 0 {
			return
		}
		met[d] = true
		n.addConstants(met, d.Body)
		if d.Body != nil && slices.Contains(n.Defs, d) && len(ir.Mentions(d.Body)) == 0 {
			n.constants = append(n.constants, d)
		}
	}, roots...)
}

func (n *nodeCode) constant(name string) *ir.Def {
	if i := slices.IndexFunc(n.constants, func(d *ir.Def) bool { return d.Name == name }); i >= 0 {
		return n.constants[i]
	}
	return nil
}

// evaluate gives the value of a constant expression. It builds no set of all functions, records or subsets.
func (n *nodeCode) evaluate(e *ir.Expr) (v value.Value, known bool) {
	if e == nil || ir.ReachesOp(e, ir.OpPowerSet, ir.OpFuncSet, ir.OpRecordSet, ir.OpProduct) {
		return v, false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	v, err := n.machine.Const(e)
	return value.Keep(v), err == nil
}

// valuesIn gives what each version has for c, or else digests of the definitions.
// found is false if one does not use it.
func (c *change) valuesIn(codes pair[*nodeCode]) (values pair[value.Value], found bool) {
	var digests pair[value.Value]
	for side, code := range codes {
		d := code.constant(c.names[side])
		if d == nil {
			return values, false
		}
		digests[side] = value.String(meaning(&ir.Design{Assumes: []*ir.Expr{d.Body}}))
		v, known := code.evaluate(d.Body)
		values[side] = v
		c.opaque = c.opaque || !known
	}
	if c.opaque {
		return digests, true
	}
	return values, true
}

func alike(a, b value.Value) bool { return a.Digest() == b.Digest() }

// deployed gives one version's code as it is compiled.
func (s *survey) deployed(side int) (*nodeCode, error) {
	v := s.versions[side]
	production := v.Project.Production(v.Lib)
	// Plain processes are compared as they are written, which is how the models have them. Couriers are no part of a design.
	production.Adapt = func(loaded *lower.Loaded) error {
		plain.Place(loaded.Design, v.Project.Plain())
		return nil
	}
	maps.Copy(production.Constants, v.Constants)
	loaded, err := lower.Open(production)
	if err != nil {
		return nil, err
	}
	history, err := migrate.Load(loaded, v.Project.Settings)
	if err != nil {
		return nil, err
	}
	code, err := v.codeOf(loaded.Design, s.rulesOf(side, history))
	if err != nil {
		return nil, err
	}
	code.defaults = history.Defaults
	code.count(history.LevelExpr, history.Level)
	return code, nil
}

// changes is the changed constants and limits of an upgrade, and what the searches have shown of them.
type changes struct {
	all        []change
	limits     *limits
	scales     *scales
	verdicts   *verdicts
	doubts     []doubt
	words      vocabulary
	replicated bool // so a model of one node shows nothing
	carried    map[pair[string]]bool
}

// doubt is some places, by their ids, of which no search can show enough. Its reason has a verb for them.
type doubt struct {
	places map[string]use
	reason string
}

// changesBetween gives the changes, with all that the searches must see of each edit.
func changesBetween(versions pair[Version], deployed pair[*nodeCode]) *changes {
	cs, m := listChanges(versions, deployed)
	ids := cs.verdicts.ids
	cs.verdicts = m.claims(deployed[1].sent)
	cs.verdicts.ids = ids
	return cs
}

// listChanges compares the constants by name. One that only the old settings have is compared with one
// that only the new settings have, unless it has the value of any such.
func listChanges(versions pair[Version], deployed pair[*nodeCode]) (*changes, *merger) {
	cs := &changes{replicated: deployed[1].nodes > 1, carried: map[pair[string]]bool{}, words: vocabularyOf(versions)}
	compare := func(old, now string) (c change, differs bool) {
		c.names = pair[string]{old, now}
		c.deployed, differs = c.valuesIn(deployed)
		return c, differs && !alike(c.deployed[0], c.deployed[1])
	}
	onlyOf := func(side int) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(versions[side].Project.Constants)), func(name string) bool {
			return deployed[side].constant(name) == nil || deployed[1-side].constant(name) != nil
		})
	}
	for _, d := range deployed[1].constants {
		if c, differs := compare(d.Name, d.Name); differs {
			cs.all = append(cs.all, c)
		}
	}
	for _, old := range onlyOf(0) {
		var candidates []change
		for _, now := range onlyOf(1) {
			c, differs := compare(old, now)
			if !differs {
				candidates = nil
				break
			}
			candidates = append(candidates, c)
		}
		cs.all = append(cs.all, candidates...)
	}
	unfolded := unfoldBoth(deployed, cs.all)
	cs.limits = limitsBetween(unfolded)
	cs.scales = scalesBetween(unfolded)
	m := cs.merge(deployed)
	cs.doubts = []doubt{{m.newHazards, hazardReason}, {m.changedInMoving(), movingReason}}
	cs.verdicts = &verdicts{ids: map[edit]string{}}
	for _, e := range m.edits {
		cs.verdicts.ids[e] = m.idOf(e, deployed)
	}
	cs.limits.name(cs.verdicts.ids, deployed)
	if m.edits == nil && cs.all == nil && len(versions[0].Schema.Migrations) == len(versions[1].Schema.Migrations) {
		// The versions are shown to agree in every state, on both sides of every limit, but for what they assert.
		cs.limits.needs = slices.DeleteFunc(cs.limits.needs, func(n *need) bool { return !n.isAsserted() })
		cs.scales.exposed, cs.scales.unseen = nil, nil
	}
	return cs, m
}

// carriage is how the changes appear in the models of one configuration.
type carriage struct {
	shown []change // those in which the models differ
	// altered lists, as text, the values that a version has in place of its configuration's.
	altered pair[[]string]
	// counts says that the models have enough nodes to show what the changes do.
	counts    bool
	sightings []*sighting
	witness   *witness // or nil
	// isUnscaled says that the exposed constants have their deployed values.
	isUnscaled bool
	overrides  []ir.Override // of both configurations
	others     []scale       // at which the configuration must be searched too
}

// carry makes the models differ in each changed constant, if it can, and has them watch the limits.
// At another scale than the configured one they watch nothing.
func (cs *changes) carry(models pair[*nodeCode], at scale) carriage {
	to := carriage{counts: models[1].nodes > 1 || !cs.replicated, altered: cs.scales.equalise(models)}
	to.overrides = slices.Concat(models[0].Model.Overrides, models[1].Model.Overrides)
	settings := func(at scale) []setting { return cs.scales.scaledIn(models, cs.scales.exposed, at) }
	rescale(models, settings(at), &to.altered)
	to.isUnscaled = settings(asDeployed) == nil
	for _, other := range []scale{asDeployed, asNear} {
		if at == asConfigured && settings(other) != nil {
			to.others = append(to.others, other)
		}
	}
	factor := int64(2) // each change has its own, so that two do not cancel
	for _, c := range cs.all {
		values, found := c.valuesIn(models)
		if !found {
			continue
		}
		if side, v, needed := c.standIn(values, factor); needed && models[side].replace(c.names[side], v) {
			factor++
			values[side] = v
			to.altered[side] = append(to.altered[side], fmt.Sprintf("%s = %s", c.names[side], v.Brief(40)))
		}
		if c.isShownBy(values) {
			to.shown = append(to.shown, c)
		}
	}
	to.witness = cs.witnessOf(models, at == asConfigured, to.counts)
	if at == asConfigured {
		to.sightings = cs.limits.watch(models)
	}
	return to
}

// isShownBy reports whether two values differ as the deployed ones do.
func (c change) isShownBy(model pair[value.Value]) bool {
	if c.isNumeric(model) {
		return cmp.Compare(model[0].Int(), model[1].Int()) == cmp.Compare(c.deployed[0].Int(), c.deployed[1].Int())
	}
	return !alike(model[0], model[1])
}

func (c change) isNumeric(model pair[value.Value]) bool {
	return c.deployed[0].IsInt() && c.deployed[1].IsInt() && model[0].IsInt() && model[1].IsInt()
}

// standIn gives a value for one version with which the models show the change. If one model has
// its deployed value, the other gets its own too. Otherwise the greater of two numbers is factor times the lesser.
func (c change) standIn(model pair[value.Value], factor int64) (side int, v value.Value, needed bool) {
	switch {
	case c.opaque || c.isShownBy(model):
		return 0, v, false
	case alike(model[0], c.deployed[0]):
		return 1, c.deployed[1], true
	case alike(model[1], c.deployed[1]):
		return 0, c.deployed[0], true
	case !c.isNumeric(model):
		return 0, v, false
	}
	if c.deployed[1].Int() > c.deployed[0].Int() {
		side = 1
	}
	lesser := model[1-side].Int()
	return side, value.Int(max(factor*lesser, lesser+factor-1)), true
}

// replace gives a constant a value, unless the design's assumptions forbid it.
func (n *nodeCode) replace(name string, v value.Value) bool {
	configured := n.copiesOf(n.constant(name))
	for d := range configured {
		d.Body = eval.Literal(v)
	}
	if eval.New(n.Design).Machine().Assumes() != nil {
		for d, body := range configured {
			d.Body = body
		}
		return false
	}
	n.machine = eval.New(n.Design).Machine() // the last one remembers the configured value
	return true
}

// copiesOf gives a constant's body, and that of each copy with its value which an INSTANCE has made, as for a property.
func (n *nodeCode) copiesOf(constant *ir.Def) map[*ir.Def]*ir.Expr {
	bodies := map[*ir.Def]*ir.Expr{constant: constant.Body}
	own, known := n.evaluate(constant.Body)
	reachDefs(n.Design, func(d *ir.Def) {
		if known && d.Pos == constant.Pos && len(d.Params) == 0 && len(ir.Mentions(d.Body)) == 0 {
			if v, known := n.evaluate(d.Body); known && alike(v, own) {
				bodies[d] = d.Body
			}
		}
	})
	return bodies
}

// reachDefs visits a design's definitions, and all that they call.
func reachDefs(design *ir.Design, visit func(*ir.Def)) {
	var calls []*ir.Expr
	for _, d := range design.Defs {
		calls = append(calls, &ir.Expr{Op: ir.OpCall, Def: d})
	}
	ir.Reach(func(e *ir.Expr) {
		if e.Def != nil {
			visit(e.Def)
		}
	}, calls...)
}

// record notes what a search that found no violation has shown.
func (cs *changes) record(c carriage) {
	cs.limits.record(c.sightings, c.counts)
	if c.witness != nil {
		cs.verdicts.note(c.witness.seen...)
	}
	if !c.counts {
		return
	}
	cs.scales.isShown = cs.scales.isShown || c.isUnscaled
	maps.DeleteFunc(cs.scales.unseen, func(name string, _ bool) bool {
		return !slices.ContainsFunc(c.overrides, func(o ir.Override) bool { return o.Name == name })
	})
	for _, shown := range c.shown {
		cs.carried[shown.names] = true
	}
}

// unjudged says which changes no search has shown to be safe.
func (cs *changes) unjudged() (reasons []string) {
	models := "model"
	if cs.replicated {
		models = "model of several nodes"
	}
	var changed []string
	for _, c := range cs.all {
		changed = append(changed, c.String())
		if !cs.carried[c.names] {
			reasons = append(reasons, fmt.Sprintf("%s, but no %s gives the two versions different values", c, models))
		}
	}
	if cs.scales.exposed != nil && !cs.scales.isShown {
		reasons = append(reasons, fmt.Sprintf("changed code uses %s, but no %s passes with the deployed values, "+
			"even of one version alone", strings.Join(cs.scales.exposed, ", "), models))
	}
	for name := range cs.scales.unseen {
		reasons = append(reasons, fmt.Sprintf("%s or a call of it changes, but no %s has it as it is deployed", name, models))
	}
	if reasons != nil {
		return reasons
	}
	for _, d := range cs.doubts {
		var places []string
		for id, at := range d.places {
			places = append(places, fmt.Sprintf("%s (id %s)", at, id))
		}
		if slices.Sort(places); places != nil {
			reasons = append(reasons, fmt.Sprintf(d.reason, strings.Join(places, ",\n  and at ")))
		}
	}
	if unreached := cs.limits.unreached(); unreached != nil {
		reasons = append(reasons, fmt.Sprintf("%s, but no %s came to a state in which that matters at %s\n%s",
			strings.Join(append(changed, "code that has a limit changes"), ", "), models, strings.Join(unreached, ",\n  nor at "), advice))
	}
	if unseen := cs.verdicts.places(); unseen != nil {
		reasons = append(reasons, fmt.Sprintf("%s, but no %s came to a state in which the versions store or send different things because of %s\n%s",
			strings.Join(append(changed, "code changes"), ", "), models, strings.Join(unseen, ",\n  nor because of "), editAdvice))
	}
	return reasons
}

const editAdvice = "let a client of the model send a request for which the change matters, or give the model's constants values " +
	"for which it does; or give more --effort. If it can never matter, keep the old spelling, or waive it as \"edits ID ...\""

const hazardReason = "code is spelt otherwise, and may overflow or lack a value where the old did not, at %s\n" +
	"keep the old grouping of each sum, and each operation behind its old guards. If it can never fail, waive it as \"edits ID ...\""

const movingReason = "an assignment moves to another step, and is not shown to stay the same, at %s\n" +
	"move it in one upgrade, with its operands in variables as they are written, and change it in another; or waive it as \"edits ID ...\""

const advice = "make each limit a constant, and let a .cfg file scale it down until the model goes beyond it, " +
	"with the limits in their deployed order; or give more --effort"
