package fault

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/runtime/schema"
)

// This file is how the nodes of a mixed model change their version.

// upgrade is a restart as the new version. It is like a kill, since a host may be killed as it stops for it. It has no budget.
var upgrade = &kind{name: "Upgrade"}

// UpgradeProbe is the number of the probe that the step Upgrade hits.
const UpgradeProbe = 0

// maxFreeMix is the most nodes of which any subset may be new at first. Of more, only the first few or the last few are.
const maxFreeMix = 6

// chooseVersions lets any nodes have changed at first, as long as one has not.
func (m *model) chooseVersions() {
	count := len(m.nodes)
	from, to := m.mixing.ends()
	var mixes []*ir.Expr
	add := func(hasChanged func(i int) bool) {
		if x := m.mixing.passage(); !m.mixing.Stop && count > 1 && x.To.Level < x.From.Level &&
			!slices.ContainsFunc(indices(count), hasChanged) {
			return // before such a change the tool turns the lost features off, and one changed node keeps them so
		}
		mix := tuple()
		for i, n := range m.nodes {
			version := from
			if hasChanged(i) {
				version = to
			}
			for _, id := range n.ids {
				mix = op(ir.OpMerge, mix, op(ir.OpPair, id, str(version)))
			}
		}
		mixes = append(mixes, mix)
	}
	switch {
	case m.mixing.Stop:
		add(func(int) bool { return false })
	case count <= maxFreeMix:
		for subset := range 1<<count - 1 {
			add(func(i int) bool { return subset>>i&1 == 1 })
		}
	default:
		for edge := range count {
			add(func(i int) bool { return i < edge })
			add(func(i int) bool { return i > edge })
		}
	}
	m.mixing.version.Init = op(ir.OpSet, mixes...)
	m.mixing.version.InitIn = true
}

func indices(count int) []int {
	all := make([]int, count)
	for i := range all {
		all[i] = i
	}
	return all
}

// mirrorOldSteps makes each step of an old node leave the new design's variables as a migration would make them.
func (m *model) mirrorOldSteps() {
	m.eachNodeStep(func(step *ir.Step, n *node) {
		if mirror := m.mirror(n); mirror != nil {
			step.Body = ir.AtExits(step.Body, stmts{when(m.isOld(n.key()), mirror...)})
		}
	})
}

// mirror gives an old node's variables of the new design the values that its own stand for.
func (m *model) mirror(n *node) (body stmts) {
	x := m.mixing
	made := m.migrated(n, m.heldBy)
	alone := m.migrated(n, m.storedBy)
	for _, now := range m.layout.Vars(n.role) {
		if slices.Contains(x.copies, now) {
			continue
		}
		source := made[now.Short]
		if source != nil && survives(now) {
			body = append(body, m.requireOwnParts(n, now, source, alone[now.Short])...)
		} else {
			source = nil
			if i := slices.IndexFunc(x.copies, func(v *ir.Var) bool { return x.mirrors[v] == now }); i >= 0 && x.copies[i].Process == now.Process {
				source = m.heldBy(n, x.copies[i])
			}
		}
		if source == nil {
			continue
		}
		fitted := let(&body, now.Name+"_migrated", fit(x.Forward, source, typeOf(x.Forward.To, now)))
		for _, s := range m.slots(n, func(v *ir.Var) bool { return v == now }) {
			part := fitted
			if now.Process == nil {
				part = s.partOf(fitted)
			}
			// A write that changes nothing would still ask for a flush.
			body = append(body, when(differ(tuple(s.get(), part)), s.set(part)))
		}
	}
	return body
}

// requireOwnParts fails if a node's part of v is not the same when it is migrated from all nodes' data, and from its own.
func (m *model) requireOwnParts(n *node, v *ir.Var, fromAll, fromOwn *ir.Expr) (body stmts) {
	if !slices.ContainsFunc(ir.Mentions(fromAll), func(read *ir.Var) bool { return m.ownParts(n, read) != nil }) {
		return nil
	}
	why := str("the migration of " + v.Short + " reads another node's part of a variable, and a node has only its own")
	pos := fromAll.Def.Body.Pos
	for _, s := range m.slots(n, func(other *ir.Var) bool { return other == v }) {
		both := tuple(fromAll, fromOwn)
		if v.Process == nil {
			both = tuple(s.partOf(fromAll), s.partOf(fromOwn))
		}
		body = append(body, &ir.Assert{Cond: &ir.Expr{Op: ir.OpAssert, Pos: pos, Args: []*ir.Expr{op(ir.OpNot, differ(both)), why}}})
	}
	return body
}

// differ tells whether the two values of a pair differ, whatever their kinds.
func differ(pair *ir.Expr) *ir.Expr {
	return Native("Differ", func(pair value.Value) value.Value {
		return value.Bool(pair.Items()[0].Digest() != pair.Items()[1].Digest())
	}, pair)
}

// ownParts gives a node's parts of a global of which each node has its own, or else nil.
func (m *model) ownParts(n *node, v *ir.Var) []slot {
	parts := m.slots(n, func(other *ir.Var) bool { return other == v })
	if v.Process != nil || len(parts) == 0 || parts[0].key == nil || parts[0].v != v {
		return nil
	}
	return parts
}

// storedBy is what a real node has of a variable. The other nodes' parts of a global keep their initial values there.
func (m *model) storedBy(n *node, v *ir.Var) *ir.Expr {
	parts := m.ownParts(n, v)
	if parts == nil {
		return m.heldBy(n, v)
	}
	stored := asAtFirst(v.Init, m.firsts)
	if v.InitIn {
		stored = Native("Any", func(set value.Value) value.Value { return set.Items()[0] }, stored)
	}
	for _, s := range parts {
		stored = op(ir.OpMerge, op(ir.OpPair, s.key, s.get()), stored)
	}
	return stored
}

// heldBy is a node's value of a variable. Of a global it is the whole, with the other nodes' parts.
func (m *model) heldBy(n *node, v *ir.Var) *ir.Expr {
	if slots := m.slots(n, func(other *ir.Var) bool { return other == v }); v.Process != nil && len(slots) == 1 {
		return slots[0].get()
	}
	return whole(v)
}

// migrated gives, by name, the variables that the route's rules make of an old node's, as read gives those.
func (m *model) migrated(n *node, read func(*node, *ir.Var) *ir.Expr) map[string]*ir.Expr {
	x := m.mixing
	now := map[string]*ir.Expr{}
	for _, old := range x.Design.Vars {
		if v := x.cloner.vars[old]; v != nil && survives(v) && slices.Contains(m.layout.Vars(n.role), v) {
			now[old.Short] = read(n, v)
		}
	}
	made := map[string]*ir.Expr{}
	for _, stage := range x.Route.Stages {
		for _, rule := range stage.Rules {
			if stored, ok := arguments(rule, now); ok {
				made[rule.Var] = &ir.Expr{Op: ir.OpCall, Def: x.Rules[rule.Number], Args: []*ir.Expr{stored}}
			}
		}
		maps.Copy(now, made)
	}
	return made
}

// arguments is the record that a rule reads. It reports false if the rule is for another kind of node.
func arguments(rule schema.Rule, stored map[string]*ir.Expr) (*ir.Expr, bool) {
	read := fields{}
	for _, name := range rule.Reads {
		read[name] = stored[name]
		if read[name] == nil {
			return nil, false
		}
	}
	if len(read) == 0 {
		return tuple(), true
	}
	return record(read), true
}

// addUpgrades adds the step in which an old node restarts as the new version, or all do.
func (m *model) addUpgrades() {
	m.checkOwnMacros()
	pos := m.nodes[0].role.Processes[0].Pos
	which := &ir.Either{}
	if m.mixing.Stop {
		body := m.upgradeOf(m.nodes, m.emptyLinks())
		which.Branches = []ir.Branch{{Name: "all nodes", Pos: pos, Body: body}}
	} else {
		which.Branches = each(m.nodes, func(n *node) ir.Branch {
			return ir.Branch{Name: "node " + n.name, Pos: n.role.Processes[0].Pos, Body: m.upgradeOf([]*node{n}, nil)}
		})
	}
	m.addProcess(upgrade.name, pos, stmts{which}).Process.Fault = true
}

// upgradeOf stops some nodes, does meanwhile, and starts them as the other version.
func (m *model) upgradeOf(nodes []*node, meanwhile stmts) (body stmts) {
	x := m.mixing
	from, to := x.ends()
	if x.Stop || x.Returns {
		body = m.awaitLevel()
	}
	body = append(body, await(op(ir.OpEq, at(whole(x.version), nodes[0].key()), str(from))))
	// A MayFail that reads the state says when the properties allow for restarts. A constant one would spare a node for ever.
	if pace := definition(m.Design, "MayFail"); pace != nil && len(ir.Mentions(pace.Body)) > 0 {
		body = append(body, await(anyOf(each(nodes, func(n *node) *ir.Expr { return m.call("MayFail", n.key()) })...)))
	}
	body = append(body, await(&ir.Expr{Op: ir.OpProbe, Int: UpgradeProbe}))
	body = append(body, meanwhile...)
	for _, n := range nodes {
		body = append(body, m.handOver(n)...)
		for _, id := range n.ids {
			body = append(body, slot{x.version, id}.set(str(to)))
		}
		if !isPlain(m.Design) {
			body = append(body, m.restart(upgrade, n)...)
		}
	}
	return body
}

// handOver gives a node's stored data to the version that it changes to.
func (m *model) handOver(n *node) (body stmts) {
	x := m.mixing
	if !x.Returns {
		// Only what old code stored is kept, and its own copies are needed no more.
		return append(m.mirror(n), m.reset(m.slots(n, func(v *ir.Var) bool { return survives(v) && m.startsAfresh(n, v) }))...)
	}
	for _, old := range x.copies {
		if now := x.mirrors[old]; now != nil && survives(old) && survives(now) {
			sources := m.slots(n, func(v *ir.Var) bool { return v == now })
			for i, s := range m.slots(n, func(v *ir.Var) bool { return v == old }) {
				body = append(body, s.set(fit(x.Backward, sources[i].get(), typeOf(x.Backward.To, old))))
			}
		}
	}
	return body
}

// awaitLevel waits until no node's data uses a level that the version to change to lacks, as the tool does.
func (m *model) awaitLevel() (body stmts) {
	x := m.mixing.passage()
	isLowered := func(v *ir.Var) bool { return x.To.Level < x.From.Level && v.Short == schema.LevelVar }
	for _, n := range m.nodes {
		for _, s := range m.slots(n, isLowered) {
			body = append(body, await(op(ir.OpLe, s.get(), num(int(x.To.Level)))))
		}
	}
	return body
}

// links lists the variables that hold messages, and those in which the model remembers messages.
func (m *model) links() (vars []*ir.Var) {
	for _, r := range m.layout.Resources {
		if restart := r.Kind.Traits().Restart; restart == layout.LosesMessages || restart == layout.LosesOrRepeats {
			vars = append(vars, r.Var, m.lastRead[r.Var], m.leftovers[r.Var])
		}
	}
	return slices.DeleteFunc(vars, func(v *ir.Var) bool { return v == nil })
}

// emptyLinks loses every message, as a stop of all nodes does.
func (m *model) emptyLinks() stmts {
	return m.refreshing(m.reset(each(m.links(), func(v *ir.Var) slot { return slot{v: v} })), nil, nil)
}

// spareOldNodes asks the properties that old nodes cannot be expected to keep only once all nodes are new.
func (m *model) spareOldNodes() {
	anyOld := func() *ir.Expr { return anyOf(each(m.nodes, func(n *node) *ir.Expr { return m.isOld(n.key()) })...) }
	var property string
	excuse := func(e *ir.Expr) *ir.Expr {
		if !slices.ContainsFunc(ir.Mentions(e), func(v *ir.Var) bool { return m.isBeyondOldNodes(property, v) }) {
			return e
		}
		return &ir.Expr{Op: ir.OpOr, Pos: e.Pos, Args: []*ir.Expr{anyOld(), e}}
	}
	var always func(e *ir.Expr) *ir.Expr
	always = func(e *ir.Expr) *ir.Expr {
		excused := *e
		switch {
		case e.Op == ir.OpAlways:
			excused.Args = []*ir.Expr{eachConjunct(e.Args[0], excuse)}
		case e.Op == ir.OpAnd || e.Op == ir.OpForall:
			excused.Args = each(e.Args, always)
		case e.Op == ir.OpCall && len(e.Args) == 0 && !e.Def.Recursive:
			return always(e.Def.Body)
		}
		return &excused
	}
	for i, f := range m.Model.Invariants {
		property = f.Name
		m.Model.Invariants[i].Expr = eachConjunct(f.Expr, excuse)
	}
	for i, f := range m.Model.Properties {
		property = f.Name
		m.Model.Properties[i].Expr = always(f.Expr)
	}
}

// startsAfresh reports whether an upgrade leaves a stored variable with its initial value.
func (m *model) startsAfresh(n *node, v *ir.Var) bool {
	x := m.mixing
	wasVolatile := slices.ContainsFunc(x.copies, func(old *ir.Var) bool { return x.mirrors[old] == v && !survives(old) })
	return slices.Contains(x.copies, v) || wasVolatile && m.migrated(n, m.heldBy)[v.Short] == nil
}

// isBeyondOldNodes reports whether a property that reads v says nothing of old nodes. A full stop keeps neither
// messages nor volatile variables. Otherwise the property must be new, and v a volatile variable that they lack.
func (m *model) isBeyondOldNodes(property string, v *ir.Var) bool {
	x := m.mixing
	isVolatile := !survives(v) && isState(m.layout, v)
	if x.Stop {
		return slices.Contains(m.links(), v) || isVolatile && !isPlain(m.Design)
	}
	isPaired := slices.Contains(slices.Collect(maps.Values(x.cloner.vars)), v) ||
		slices.Contains(slices.Collect(maps.Values(x.mirrors)), v)
	return isVolatile && !isPaired && definition(x.Design, property) == nil
}

// eachConjunct gives the conjunction of what f makes of the conjuncts of e.
func eachConjunct(e *ir.Expr, f func(*ir.Expr) *ir.Expr) *ir.Expr {
	switch {
	case e.Op == ir.OpCall && len(e.Args) == 0 && !e.Def.Recursive && e.Def.Body != nil && e.Def.Body.Op == ir.OpAnd:
		return eachConjunct(e.Def.Body, f)
	case e.Op != ir.OpAnd:
		return f(e)
	}
	made := *e
	made.Args = each(e.Args, func(arg *ir.Expr) *ir.Expr { return eachConjunct(arg, f) })
	return &made
}
