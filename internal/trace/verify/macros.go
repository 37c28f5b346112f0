package verify

import (
	"cmp"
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

// findMacros sorts the design's own macros on resources into those that are executed and the rest.
func (m *model) findMacros(execute bool) {
	m.executed = map[*ir.Var]bool{}
	m.executions = map[*ir.View]execution{}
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
			if link && simple {
				m.executed[r.Var] = true
				continue
			}
			if !link && execute {
				m.executions[v] = m.executionOf(r, v, used)
			}
			if m.executions[v] == unexecuted && !slices.Contains(m.unexecuted, v.Macro) {
				m.unexecuted = append(m.unexecuted, v.Macro)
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
	read bool
	node *node
	at   moment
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
}

// noter gives what notes an access of s for its macro, or nil if that is not executed.
func (n *seat) noter(step *ir.Step, s ir.Stmt) func(index, v value.Value) {
	view, _ := viewOf(s)
	at := &site{stmt: s, view: view, process: step.Process}
	how := n.model.executions[view]
	_, isRead := s.(*ir.Read)
	switch {
	case n.group == nil:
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
	pasts [][]int64 // each node's vector clock
	boxes map[mailbox]*modelBox
}

// placed is a statement in one node of a group.
type placed struct {
	stmt  ir.Stmt
	index int
}

// modelBox is one mailbox.
type modelBox struct {
	states  []value.Value // that it may be in
	waiting [][]*access   // by sender: the sends that the model has not been given, in order
	given   []*access     // those that it has, and that have not been read
	gaveUp  bool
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
		g.macros = &macros{boxes: map[mailbox]*modelBox{}}
		for range g.nodes {
			g.macros.pasts = append(g.macros.pasts, make([]int64, len(g.nodes)))
		}
	}
	slices.SortStableFunc(all, func(a, b *access) int { return a.at.compare(b.at) })
	for _, a := range all {
		box := g.macros.boxes[a.to]
		past := g.macros.pasts[a.node.index]
		if box == nil {
			box = &modelBox{waiting: make([][]*access, len(g.nodes))}
			g.macros.boxes[a.to] = box
		}
		past[a.node.index] = a.at.event
		if a.read && !g.receive(box, a, past) {
			return
		}
		if !a.read && !box.gaveUp {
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

// unheld notes the gap that begins where an access's macro is given up.
func (n *node) unheld(a *access, reason string) {
	n.gapAfter(a.at.event-1, fmt.Sprintf("its reads are no longer held against the macro %s: %s", a.site.view.Macro, reason))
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
	} else if i := slices.IndexFunc(box.waiting[read.sender], isSent); i >= 0 {
		sent = box.waiting[read.sender][i]
		for sender, waiting := range box.waiting {
			k := i + 1
			if sender != read.sender {
				for k = 0; k < len(waiting) && waiting[k].at.event <= sent.past[sender]; {
					k++
				}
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
	}
	return read.site == nil || g.execute(box, due, read)
}

// execute gives the model some writes and then a read.
func (g *group) execute(box *modelBox, due [][]*access, read *access) bool {
	if box.states == nil {
		start, ok := g.initial(read)
		if !ok {
			g.giveUp(box, read, "the state in which the mailbox starts is not known")
			return true
		}
		box.states = []value.Value{start}
	}
	before, err := g.deliver(box.states, due)
	after, yields, readErr := g.advance(before, read)
	err = cmp.Or(err, readErr)
	if box.states = after; err != nil {
		g.giveUp(box, read, err.Error())
	}
	if err != nil || len(after) > 0 {
		return true
	}
	f := read.node.failureAt(LayerResource, read.at)
	f.Reason = fmt.Sprintf("the macro %s cannot yield this message: it promises more than the real link gives (--skip-macros checks the rest)", read.site.view.Macro)
	f.Allowed = fmt.Sprintf("%s[%v] yields %s", read.site.view.Param, read.index, cmp.Or(alternatives(yields), "no message"))
	f.Values = true
	if len(box.given) > 0 {
		skipped := box.given[0]
		f.Cause = &Sending{Node: skipped.node.id, Event: skipped.at.event}
	}
	read.node.failure = earlier(read.node.failure, f)
	return false
}

// initial is the value with which an access's variable starts, on the access's index alone if it can be.
func (g *group) initial(a *access) (value.Value, bool) {
	v := a.site.view.Var
	whole, err := a.node.state.Initial(v)
	if err != nil || slices.ContainsFunc(g.nodes, func(n *node) bool { return n.isLate }) {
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
	if g.machine == nil {
		g.machine = g.model.program.Machine()
		g.compiled = map[placed]*eval.Macro{}
	}
	if g.compiled[at] == nil {
		g.compiled[at] = g.machine.Macro(s.stmt, s.process, a.node.ids[slices.Index(a.node.role.Processes, s.process)])
	}
	if err, ok := g.compiled[at].Run(a.index, state, a.message, yield).(*eval.Error); ok && !err.Assertion {
		return fmt.Errorf("it has no value at %s", err.Pos)
	}
	return nil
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
