package conform

import (
	"fmt"
	"slices"
	"strings"
)

// Names of variables that the follower knows. Each is followed by its process's name.
const (
	// heardVar is the last message read.
	heardVar = "heard"
	// sentVar is the last message sent to one process.
	sentVar = "sent"
	// excuseVar counts the steps that a real node need never take: they wait for a
	// time or a silence that may not come, or the settings leave them out.
	excuseVar = "excused"
)

// firstMessage is below every message, and above every id.
const firstMessage = 1000

// action is a branch of a process's loop that is being drawn.
type action struct {
	*process
	statements []string
	assigned   []string // a step assigns each variable once
}

func (p *process) drawActions() {
	p.variables = []variable{{name: "fuel" + p.name, initial: 2 + p.IntN(5)}}
	p.start = []string{fmt.Sprintf("with (k \\in 0..31) { %s := k; };", p.variable("salt"))}
	if p.role.disk {
		p.uses("durable")
		p.variables = append(p.variables, variable{name: "kept" + p.name, mark: "@durable"})
	}
	for _, l := range p.links {
		if slices.Contains(l.members, p) {
			p.add(func(a *action) { a.onMessage(l, 1) })
			if l.boxes {
				p.add(func(a *action) { a.onMessage(l, 2) })
			}
			p.add(func(a *action) {
				a.onTimer()
				a.send(l)
			})
		}
	}
	for _, f := range p.fronts {
		if f.role == p.role && (p == p.role.processes[0] || f.kind == portFront && p.oneIn(2)) {
			p.serve(f)
		}
	}
	for range 1 + p.IntN(2) {
		p.add(func(a *action) {
			pick(p.Rand, a.onTimer, a.onTimer, a.onTicker, a.onSilence, a.onClock, a.onGate, a.onFlush)()
			a.effects()
		})
	}
	if p.oneIn(8) {
		p.uses("never")
		macro := "Fail" + p.name
		p.never = append(p.never, macro)
		p.macros = append(p.macros, fmt.Sprintf("macro %s() { %s := %[2]s + 1; }", macro, p.variable(excuseVar)))
		p.actions = append(p.actions, macro+"();")
	}
	p.Shuffle(len(p.actions), func(i, j int) { p.actions[i], p.actions[j] = p.actions[j], p.actions[i] })
}

func (p *process) add(draw func(*action)) {
	a := &action{process: p}
	a.set("action", fmt.Sprint(len(p.actions)+1))
	draw(a)
	p.actions = append(p.actions, strings.Join(a.statements, " "))
}

func (a *action) say(format string, args ...any) {
	a.statements = append(a.statements, fmt.Sprintf(format, args...))
}

// claim reports whether the step has yet to assign a variable, which it now will.
func (a *action) claim(name string) bool {
	if slices.Contains(a.assigned, name) {
		return false
	}
	a.assigned = append(a.assigned, name)
	return true
}

// set assigns one of the process's variables, unless the step has. In value, @ is the variable.
func (a *action) set(name, value string) {
	name = a.variable(name)
	if a.claim(name) {
		a.say("%s := %s;", name, strings.ReplaceAll(value, "@", name))
	}
}

func (a *action) count() string { return a.variable("count") }

func flag(condition string) string { return "IF " + condition + " THEN 1 ELSE 0" }

// spend begins an action that no input causes.
func (a *action) spend() {
	a.say("await %s > 0;", a.variable("fuel"))
	a.set("fuel", "@ - 1")
	a.set("count", "@ + 1")
}

// guard now and then rejects half of the values of a variable, until the gate is flipped.
func (a *action) guard(name, feature string) (guarded bool) {
	if !a.oneIn(3) {
		return false
	}
	a.uses(feature)
	a.say("await %s %% 2 = %s;", a.variable(name), a.variable("gate"))
	return true
}

// pause now and then ends the step with a cut or a label.
func (a *action) pause() {
	switch {
	case a.splits && !a.NoSplit && a.oneIn(6):
		a.uses("cut")
		a.say("Cut();")
	case a.oneIn(6):
		a.say("%s:", a.label())
	default:
		return
	}
	a.set("resumed", "@ + 1")
}

func (l *link) macro() string {
	switch {
	case l.own:
		return "Bag"
	case l.reliable:
		return "ReliableLink"
	}
	return "Link"
}

// mailbox is one of a process's mailboxes on a link, seen through a macro.
func (a *action) mailbox(l *link, macro, id string, box int) string {
	if l.boxes {
		id = fmt.Sprintf("<<%s, %d>>", id, box)
	}
	return a.view(l.name, macro, true) + "[" + id + "]"
}

func (a *action) onMessage(l *link, box int) {
	inbox := a.mailbox(l, l.macro(), "self", box)
	if l.own && a.oneIn(3) {
		a.say("await %s;", a.mailbox(l, "Toggle", "self", box))
	}
	if a.risks(ownMessage) {
		a.say("await %s > 0; %s := %s;", a.variable("fuel"), inbox, a.message("self"))
	}
	if a.oneIn(8) {
		a.uses("two reads in a step")
		a.set(heardVar+"First", inbox)
	}
	a.set(heardVar, inbox)
	if !l.own {
		l.guarded = a.guard(heardVar, "guard on a message") || l.guarded
	}
	a.set("count", "@ + 1")
	a.pause()
	a.say("if (%s > 0) {", a.variable("fuel"))
	a.set("fuel", "@ - 1")
	a.effects()
	a.say("};")
}

// serve adds the actions that use a port or a channel.
func (p *process) serve(f *front) {
	if f.kind == portFront {
		p.servePort(f)
		return
	}
	queue := p.view(f.name, "Queue", true) + "[self]"
	p.add(func(a *action) {
		if f.kind == outputFront {
			a.uses("output")
			a.onTimer()
			a.say("%s := %s;", queue, a.count())
			return
		}
		a.uses("input")
		a.set("asked"+f.name, queue)
		a.guard("asked"+f.name, "guard on an input")
		a.accept()
		if f.kind == callFront {
			a.uses("replies")
			a.say("%s[self] := %s;", a.view(f.name+"Out", "Queue", true), a.answer(f))
		}
		a.effects()
	})
}

// accept follows the read of a request, which brings new fuel.
func (a *action) accept() {
	a.set("count", "@ + 1")
	a.set("fuel", "2")
}

// answer is a reply's body. It names its request, and shows some of the node's state.
func (a *action) answer(f *front) string {
	shown := a.count()
	if a.role.disk {
		shown = a.variable("kept")
	}
	return fmt.Sprintf("%s * %d + (%s %% %[2]d)", a.variable("asked"+f.name), answerBase, shown)
}

func (p *process) servePort(f *front) {
	key := "[" + p.first() + "]"
	if p.first() != "self" && p.risks(secondPort) {
		key = "[self]"
	}
	reply := func(a *action) {
		macro := "Port"
		if p.splits && p.oneIn(3) {
			macro = "EarlyPort"
		}
		a.say("%s%s := [conn |-> %s, seq |-> %s, body |-> %s];", a.view(f.name, macro, true), key, a.variable("conn"+f.name), a.variable("seq"+f.name), a.answer(f))
	}
	twice := p.oneIn(8)
	if twice {
		p.uses("second reply")
	}
	deferred := twice || p.oneIn(4)
	p.add(func(a *action) {
		a.say("with (r = %s%s) {", a.view(f.name, "Port", true), key)
		a.set("conn"+f.name, "r.conn")
		a.set("seq"+f.name, "r.seq")
		a.set("asked"+f.name, "r.body")
		a.say("};")
		a.guard("asked"+f.name, "guard on a request")
		a.accept()
		if deferred {
			a.set("owed"+f.name, "1")
		}
		a.effects()
		a.pause()
		if twice || !deferred {
			reply(a)
		}
	})
	if deferred {
		p.uses("deferred reply")
		// The debt lasts as long as the request's connection and number do, or a restart would make it another request's.
		owed := p.find("owed" + f.name)
		for _, name := range []string{"conn", "seq"} {
			p.find(name + f.name).mark = owed.mark
		}
		p.add(func(a *action) {
			a.say("await %s = 1;", owed.name)
			a.set("owed"+f.name, "0")
			a.set("count", "@ + 1")
			reply(a)
		})
	}
	if p.oneIn(3) {
		p.add(func(a *action) {
			a.set("closed"+f.name, a.view(f.name, "PortClosed", true)+key)
			a.set("count", "@ + 1")
		})
	}
	if len(p.role.processes) == 1 && p.Seed%3 == 0 {
		p.add(func(a *action) { a.serveBatch(f, key) })
	}
	if len(p.role.processes) == 1 && p.Seed%3 == 1 && (p.fenced == nil || p.fenced == f) {
		p.fenced = f
		p.add(func(a *action) { a.serveFenced(f, key) })
	}
}

// serveFenced answers a batch with the number of nodes that its fence has seen, and then publishes 1 or 2.
func (a *action) serveFenced(f *front, key string) {
	fence := a.view(f.name, "Fence", false)
	a.say("with (batch = %s) { for (i \\in 1..Len(batch.requests)) { with (r = batch.requests[i]) {", fence)
	a.set("asked"+f.name, "r.body")
	a.accept()
	a.say("%s%s := [conn |-> r.conn, seq |-> r.seq, body |-> r.body * %d + Cardinality(batch.seen)]; }; }; };",
		a.view(f.name, "Port", true), key, answerBase)
	a.say("%s := 1 + ((%s \\div 8) %% 2);", fence, a.count())
}

// serveBatch answers the requests of a batch in a loop.
func (a *action) serveBatch(f *front, key string) {
	a.uses("batch")
	a.say("with (batch = %s%s) { for (i \\in 1..Len(batch)) {", a.view(f.name, "PortBatch", true), key)
	a.set("asked"+f.name, "batch[i].body")
	a.accept()
	a.say("%s%s := [conn |-> batch[i].conn, seq |-> batch[i].seq, body |-> %s]; }; };", a.view(f.name, "Port", true), key, a.answer(f))
}

func (p *process) find(name string) *variable {
	name = p.variable(name)
	return &p.variables[slices.IndexFunc(p.variables, func(v variable) bool { return v.name == name })]
}

// timer gives one of the timers: a standard one, one for each id, or one with the design's own macro.
func (a *action) timer() string {
	period := fmt.Sprintf(`period = "%dms"`, 5+a.IntN(60))
	switch a.IntN(4) {
	case 0:
		a.uses("jitter")
		return a.view(a.global("timers"+a.name, "[n \\in "+a.ids()+" |-> Unlimited]", period, `jitter = "20ms"`), "Timer", true) + "[self]"
	case 1:
		return a.view(a.global("alarm", "FALSE", `kind = "timer"`, period), "Coin", false)
	}
	return a.view(a.global("timer", "Unlimited", period), "Timer", false)
}

func (a *action) onTimer() {
	a.spend()
	timer := a.timer()
	if a.oneIn(10) {
		a.say("await ~%s;", timer)
		a.set(excuseVar, "@ + 1")
		return
	}
	a.say("await %s; %[1]s := TRUE;", timer)
}

func (a *action) onTicker() {
	a.uses("ticker")
	a.spend()
	a.say("await %s;", a.view(a.global("ticker", "TRUE", `kind = "ticker"`, `period = "30ms"`), "", false))
}

func (a *action) onSilence() {
	a.spend()
	a.say("with (n \\in %s) { await %s[n];", a.ids(), a.detector())
	a.set("suspect", "n")
	a.say("};")
	a.set(excuseVar, "@ + 1")
}

func (a *action) detector() string {
	return a.view(a.global("silent"+a.name, "[n \\in "+a.ids()+" |-> Unlimited]", `period = "50ms"`), "Detector", true)
}

func (a *action) readClock() {
	a.set("time", a.view(a.global("clock"+a.name, "Clocks("+a.ids()+")"), "Clock", true)+"[self]")
}

func (a *action) onClock() {
	a.spend()
	a.readClock()
	a.say("await %s >= %d;", a.variable("time"), a.IntN(400))
}

// onGate has one way through it that is enabled, or none.
func (a *action) onGate() {
	a.spend()
	a.say("with (k \\in 0..3) { await k = 2 * %s + (%s %% 2); };", a.variable("gate"), a.count())
}

func (a *action) onFlush() {
	if !a.role.disk || !a.splits {
		a.onTimer()
		return
	}
	a.uses("Flushed")
	kept := a.variable("kept")
	if counter := a.find("count"); counter.mark != "" && a.oneIn(2) {
		kept = counter.name
	}
	a.say("await Flushed(%s) = %[1]s;", kept)
	a.spend()
}
