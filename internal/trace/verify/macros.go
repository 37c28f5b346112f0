package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/runtime/wire"
)

// This file is layer 2 for a link whose mapping macros are the design's own.
//
// A recording does not say in which order concurrent messages reached a
// mailbox, so each write is given to the model as late as causality allows:
// when its message is read, or one whose sending it preceded. The read macro
// must then be able to yield that message. The macros' own choices are solved
// by keeping every state of the mailbox that is still possible.

// maxCandidates bounds those states. Beyond it the mailbox is reported as ambiguous.
const maxCandidates = 512

// macroHint ends the reason of each failure of a macro, and of the gap of one that cannot be run.
const macroHint = "(--skip-macros checks the rest)"

// findMacros sorts the design's own macros on resources into those that are executed and the rest.
func (m *model) findMacros(execute bool) {
	m.executed = map[*ir.Var]bool{}
	m.executions = map[*ir.View]execution{}
	m.unrunnable = map[*ir.View]bool{}
	for _, r := range m.layout.Resources {
		var own []*ir.View
		simple := execute
		for _, p := range m.program.Design.Processes {
			for _, v := range p.Views {
				if v.Var != r.Var || m.layout.RoleOf(p) == nil {
					continue
				}
				if !v.Standard && v.Macro != lower.Unmapped {
					own = append(own, v)
				}
				view := m.layout.ViewOf(v)
				simple = simple && v.Macro != lower.Unmapped && view.Access().Index != layout.InValue && (!carries(view) || v.Depth == 1)
			}
		}
		used := m.usageOf(r.Var)
		for _, v := range own {
			link := carries(m.layout.ViewOf(v))
			if link && simple && !used.needsModel {
				m.executed[r.Var] = true
				m.executedMacros = union(m.executedMacros, []string{v.Macro})
				continue
			}
			if !link && execute && !used.needsModel {
				m.executions[v] = m.executionOf(r, v, used)
			}
			if m.executions[v] == unexecuted {
				m.unexecuted = union(m.unexecuted, []string{v.Macro})
				m.unrunnable[v] = execute && !m.isStandIn(r, v, used)
			} else {
				m.executedMacros = union(m.executedMacros, []string{v.Macro})
			}
		}
	}
}

func carries(v layout.View) bool {
	return v.Access().Index == layout.Mailbox && v.Access().Write != layout.NoWrite
}

// path is a stream, whatever its sender's boot.
type path struct {
	to     mailbox
	sender int
	lane   wire.Lane
}

// access is a send or a read on any link of a design that has macros to execute.
type access struct {
	path
	position
	read        bool
	node        *node
	at          moment
	isVouched   bool   // an earlier check has judged it
	life        uint64 // the nonce of its own node's boot
	isFirstLife bool
	since       []int64 // of a send: as in macros
	// The rest is set if this link's macros are executed.
	site           *site
	index, message value.Value
	past           []int64 // of a send: for each node, the last event that it depends on
}

// site is a Read or a Write in one node's code.
type site struct {
	stmt    ir.Stmt
	view    *ir.View
	process *ir.Process
	model   *model
}

// noteAccess notes a send or a read of the running step, if the design has macros on links to execute.
func (n *node) noteAccess(p path, at position, isRead bool) {
	if len(n.model.executed) > 0 {
		p.to.resource = n.model.streams[p.to.resource]
		n.accesses = append(n.accesses, access{
			path: p, position: at, read: isRead, node: n, at: n.now(), isVouched: n.isVouched(), life: n.boot.nonce, isFirstLife: n.boot.isFirst,
		})
	}
}

func (v *lineage) hasMacros() bool {
	return slices.ContainsFunc(v.models, func(m *model) bool { return len(m.executedMacros) > 0 })
}

// noter gives what notes an access of s for its macro, or nil if that is not executed.
func (n *seat) noter(step *ir.Step, s ir.Stmt) func(index, v value.Value) {
	view, _ := viewOf(s)
	at := &site{stmt: s, view: view, process: step.Process, model: n.model}
	how := n.model.executions[view]
	_, isRead := s.(*ir.Read)
	switch {
	case n.group == nil:
	case n.model.unrunnable[view] && (isRead || n.model.layout.ResourceOf(view.Var).Kind.IsLink()):
		reason := fmt.Sprintf("the macro %s cannot be run on a recording, so what it promises of %s is not judged %s", view.Macro, view.Var.Short, macroHint)
		return func(_, _ value.Value) {
			if n.isNoted() && !n.hasGap(reason) {
				n.gapAfter(n.events-1, Unrunnable, reason)
			}
		}
	case n.model.executed[view.Var] && carries(n.model.layout.ViewOf(view)):
		return func(index, message value.Value) {
			if n.isNoted() {
				a := &n.accesses[len(n.accesses)-1] // which the statement has just made
				a.site, a.index, a.message = at, value.Keep(index), value.Keep(message)
			}
		}
	case how > stateless || how == stateless && isRead:
		return func(index, v value.Value) { n.noteUse(at, how, index, v) }
	}
	return nil
}

// macros is the model's side of a group's links.
type macros struct {
	pasts   [][]int64             // each node's vector clock
	boxes   map[mailbox]*modelBox // whose resources are those of lineage.links
	isWhole bool                  // they come from marks that list each resource which has been used
	nonces  []uint64              // of the life that made each node's last access
	// since has, for that life and each node, the first access of the latest life that it has heard of, or 0.
	since [][]int64
}

// placed is a statement in one node of a group.
type placed struct {
	stmt  ir.Stmt
	index int
}

// candidates is the states that a mailbox or a cell may be in.
type candidates struct {
	states  []value.Value // nil before its macro has run
	start   value.Value
	version string // the hash of the one that it started in
	// isMixed says that another version's macro has run on it since, which may mean something else by it.
	isMixed   bool
	gaveUp    bool
	isUnknown bool // the marks lack its state
}

func startingAt(start value.Value, version string) candidates {
	return candidates{states: []value.Value{start}, start: start, version: version}
}

// begin gets some candidates ready for an access, and reports whether their states are known.
// Those that are back at their start begin anew, in the access's version.
func (g *group) begin(c *candidates, a *access) bool {
	version := a.site.model.schema.Hash
	isBack := len(c.states) == 1 && (c.isMixed || c.version != version) && value.Equal(c.states[0], c.start)
	switch {
	case c.isUnknown || c.states == nil && !g.knowsStarts():
		return false
	case c.states == nil || isBack:
		start, ok := initialOf(a)
		*c = startingAt(start, version)
		return ok
	}
	c.isMixed = c.isMixed || c.version != version
	return true
}

// knowsStarts reports whether a resource of which the check has seen no use is in its initial state.
func (g *group) knowsStarts() bool {
	if g.isRestored {
		return g.macros.isWhole && !g.hasSkipped()
	}
	return !g.isLate()
}

const mixedMacros = "it is ambiguous: the macro does not allow this access, but its state is from another version of the design"

// modelBox is one mailbox.
type modelBox struct {
	candidates
	waiting [][]*access // by sender: the sends that the model has not been given, in order
	given   []*access   // those that it has, and that have not been read

	reader    uint64  // the nonce of the life that last read it
	lastGiven []int64 // by sender: the event of the last send that the model was given
	isStale   []bool  // by sender: its waiting sends may be of an earlier run
}

func newBox(nodes int) *modelBox {
	return &modelBox{waiting: make([][]*access, nodes), lastGiven: make([]int64, nodes), isStale: make([]bool, nodes)}
}

// checkMacros goes through the accesses up to a clock in a causal order. The later ones wait for their turn.
func (g *group) checkMacros(upTo uint64) {
	var all []*access
	for _, n := range g.nodes {
		due := 0
		for ; due < len(n.accesses) && n.accesses[due].at.clock <= upTo; due++ {
			all = append(all, new(n.accesses[due]))
		}
		n.accesses = slices.Delete(n.accesses, 0, due)
	}
	if g.macros == nil && len(all) > 0 {
		g.startMacros()
	}
	all = slices.DeleteFunc(all, func(a *access) bool { return a.isVouched && g.isRestored })
	slices.SortStableFunc(all, func(a, b *access) int { return a.at.compare(b.at) })
	for _, a := range all {
		box := g.macros.boxes[a.to]
		past := g.macros.pasts[a.node.index]
		if box == nil {
			box = newBox(len(g.nodes))
			g.macros.boxes[a.to] = box
		}
		past[a.node.index] = a.at.event
		since := g.macros.noteLife(a)
		if a.read && !g.receive(box, a, past) {
			return
		}
		if !a.read && !box.gaveUp {
			a.since = slices.Clone(since)
			a.past, box.waiting[a.sender] = slices.Clone(past), append(box.waiting[a.sender], a)
			if len(box.waiting[a.sender]) > maxUnread {
				box.waiting[a.sender] = box.waiting[a.sender][1:]
				g.giveUp(box, a, "too many messages are unread")
			}
		}
	}
}

// giveUp stops executing a mailbox's macros, and reports a gap.
func (g *group) giveUp(box *modelBox, a *access, reason string) {
	if a.site != nil {
		box.gaveUp = true
		g.nodes[a.to.node].unheld(a, reason)
	}
}

const noLongerHeld = "its reads are no longer held against the macro"

// unheld notes the gap that begins where an access's macro is given up.
func (n *node) unheld(a *access, reason string) {
	n.gapAfter(a.at.event-1, Unjudged, fmt.Sprintf("%s %s: %s", noLongerHeld, a.site.view.Macro, reason))
}

// receive reports false if the model could not have yielded the message.
func (g *group) receive(box *modelBox, read *access, past []int64) bool {
	if box.gaveUp {
		return true
	}
	isSent := func(a *access) bool {
		return a.lane == read.lane && a.sender == read.sender && a.position == read.position
	}
	var sent *access
	var due [][]*access // by sender
	if i := slices.IndexFunc(box.given, isSent); i >= 0 {
		sent = box.given[i]
		box.given = slices.Delete(box.given, i, i+1)
		box.reader = read.life
	} else if i := slices.IndexFunc(box.waiting[read.sender], isSent); i >= 0 {
		sent = box.waiting[read.sender][i]
		box.beginRun(read, sent)
		box.dropStale(sent)
		for sender, waiting := range box.waiting {
			k := 0
			if sender == read.sender {
				k = slices.Index(waiting, sent) + 1
			}
			for sender != read.sender && !box.isStale[sender] && k < len(waiting) && waiting[k].at.event <= sent.past[sender] {
				k++
			}
			if k > 0 {
				box.lastGiven[sender] = waiting[k-1].at.event
			}
			due = append(due, waiting[:k])
			box.waiting[sender] = waiting[k:]
			box.given = append(box.given, waiting[:k]...)
		}
		box.given = slices.DeleteFunc(box.given, func(a *access) bool { return a == sent })
		box.given = box.given[max(len(box.given)-maxCandidates, 0):]
	} else {
		g.giveUp(box, read, "the sending of a message is not recorded")
		return true
	}
	for i, event := range sent.past {
		past[i] = max(past[i], event)
		if since := g.macros.since[read.node.index]; i != read.node.index {
			since[i] = max(since[i], sent.since[i])
		}
	}
	return read.site == nil || g.execute(box, due, read)
}

// execute gives the model some writes and then a read.
func (g *group) execute(box *modelBox, due [][]*access, read *access) bool {
	writes := slices.Concat(due...)
	if !g.begin(&box.candidates, read) || slices.ContainsFunc(writes, func(a *access) bool { return a.site == nil }) {
		g.giveUp(box, read, "the state in which the mailbox starts is not known")
		return true
	}
	box.isMixed = box.isMixed || slices.ContainsFunc(writes, func(a *access) bool { return a.site.model != read.site.model })
	before, err := g.deliver(box.states, due)
	after, yields, readErr := g.advance(before, read)
	err = cmp.Or(err, readErr)
	if err == nil && len(after) == 0 && box.isMixed {
		err = errors.New(mixedMacros)
	}
	if box.states = after; err != nil {
		g.giveUp(box, read, err.Error())
	}
	if err != nil || len(after) > 0 {
		return true
	}
	f := read.node.failureAt(LayerResource, read.at)
	f.Reason = fmt.Sprintf("the macro %s cannot yield this message: it promises more than the real link gives %s", read.site.view.Macro, macroHint)
	f.Allowed = fmt.Sprintf("%s[%v] yields %s", read.site.view.Param, read.index, cmp.Or(alternatives(yields), "no message"))
	f.Values = true
	if len(box.given) > 0 {
		skipped := box.given[0]
		f.Cause = &Sending{Node: skipped.node.id, Event: skipped.at.event}
	}
	read.node.failure = earlier(read.node.failure, f)
	return false
}

// initialOf is the value with which an access's variable starts, on the access's index alone if it can be.
func initialOf(a *access) (value.Value, bool) {
	v := a.site.view.Var
	m := a.site.model
	state := a.node.state
	var err error
	if a.node.model != m {
		if state, err = m.initial(&m.members[a.node.index], nil); err != nil {
			return value.None, false
		}
	}
	whole, err := state.Initial(v)
	if err != nil {
		return value.None, false
	}
	if a.index.IsNone() || v.PerSelf {
		return whole, true
	}
	if !whole.IsFunc() {
		return value.None, false
	}
	part, ok := whole.Get(a.index)
	return value.Func([]value.Value{a.index}, []value.Value{part}), ok
}

// advance gives the states that an access can lead to, and what else a read could have yielded.
func (g *group) advance(states []value.Value, a *access) (after, yields []value.Value, err error) {
	for _, state := range states {
		err = g.run(a, state, func(next, yielded value.Value) {
			if len(after) <= maxCandidates && (!a.read || value.Equal(yielded, a.message)) {
				after = withValue(after, next)
			} else if len(yields) < 4 {
				yields = withValue(yields, yielded)
			}
		})
		if err != nil {
			break
		}
	}
	return after, yields, err
}

func alternatives(values []value.Value) string {
	var texts []string
	for _, v := range values {
		texts = append(texts, v.Brief(brief))
	}
	return strings.Join(texts, " or ")
}

func withValue(values []value.Value, v value.Value) []value.Value {
	if slices.ContainsFunc(values, func(w value.Value) bool { return value.Equal(v, w) }) {
		return values
	}
	return append(values, v)
}

// run executes an access's macro. A way through it that fails an assertion is no way.
func (g *group) run(a *access, state value.Value, yield func(after, yielded value.Value)) error {
	s := a.site
	at := placed{a.site.stmt, a.node.index}
	if g.compiled[at] == nil {
		member := &s.model.members[a.node.index]
		g.compiled[at] = g.runnerOf(s.model).Macro(s.stmt, s.process, member.ids[slices.Index(member.role.Processes, s.process)])
	}
	if err, ok := g.compiled[at].Run(a.index, state, a.message, yield).(*eval.Error); ok && !err.Assertion {
		return fmt.Errorf("it has no value at %s", err.Pos)
	}
	return nil
}

// runnerOf is the machine that runs a version's macros for the group.
func (g *group) runnerOf(m *model) *eval.Machine {
	if g.runners[m] == nil {
		g.runners[m] = m.program.Machine()
	}
	return g.runners[m]
}

// deliver gives the states after all the writes in due, in each order that causality allows.
func (g *group) deliver(states []value.Value, due [][]*access) ([]value.Value, error) {
	type candidate struct {
		done  []int // by sender
		state value.Value
	}
	var level []candidate
	for _, state := range states {
		level = append(level, candidate{make([]int, len(due)), state})
	}
	ready := func(done []int, sender int) bool {
		for other, writes := range due {
			if other != sender && done[other] < len(writes) && writes[done[other]].at.event <= due[sender][done[sender]].past[other] {
				return false
			}
		}
		return true
	}
	for range slices.Concat(due...) {
		var next []candidate
		for _, c := range level {
			for sender, writes := range due {
				if c.done[sender] == len(writes) || !ready(c.done, sender) {
					continue
				}
				done := slices.Clone(c.done)
				done[sender]++
				err := g.run(writes[c.done[sender]], c.state, func(after, _ value.Value) {
					if !slices.ContainsFunc(next, func(o candidate) bool { return slices.Equal(o.done, done) && value.Equal(o.state, after) }) {
						next = append(next, candidate{done, after})
					}
				})
				if err != nil {
					return nil, err
				}
				if len(next) > maxCandidates {
					return nil, fmt.Errorf("more than %d states of the mailbox fit the recording", maxCandidates)
				}
			}
		}
		level = next
	}
	states = nil
	for _, c := range level {
		states = append(states, c.state)
	}
	return states, nil
}
