package conform

import (
	"fmt"
	"slices"
)

// effects draws what an action does, once its guards have held.
func (a *action) effects() {
	if a.role.disk && a.oneIn(2) {
		a.set("kept", "@ + 1")
	}
	for range 1 + a.IntN(2) {
		a.effect()
	}
}

func (a *action) effect() {
	pick(a.Rand, a.sendAny, a.sendAny, a.flipGate, a.flipGate, a.choose, a.branch, a.readResource, a.readResource, a.useGlobal, a.useGlobal, a.useBoot)()
}

func (a *action) flipGate() { a.set("gate", "1 - @") }

func (a *action) choose() {
	a.say("with (k \\in 1..3) { skip;")
	a.set("chosen", "k")
	a.say("};")
}

// branch is an either inside the action. One of its branches is enabled, at least.
func (a *action) branch() {
	if !a.claim("either") {
		return
	}
	a.uses("nested either")
	a.say("either { await %s = 0;", a.variable("gate"))
	a.set("left", "@ + 1")
	a.effect()
	a.say("} or {")
	a.set("right", "@ + 1")
	a.effect()
	a.say("};")
}

// message differs from all that its sender has sent since it booted, and most likely from the earlier ones too.
func (a *action) message(to string) string {
	return fmt.Sprintf("%d + 10001 * (%s + 1000 * %s) + 100 * %s + 2 * self", firstMessage, a.count(), a.variable("salt"), to)
}

func (a *action) usableLinks() []*link {
	return slices.DeleteFunc(slices.Clone(a.links), func(l *link) bool { return !slices.Contains(l.members, a.process) })
}

func (a *action) sendAny() {
	if links := a.usableLinks(); len(links) > 0 {
		a.send(pick(a.Rand, links...))
	}
}

func (a *action) send(l *link) {
	// Each message of a step is the same, so one send tells its messages apart from any other's.
	if !a.claim(l.name) {
		return
	}
	standard := !l.own && !l.reliable
	early := ""
	if standard && a.splits && a.oneIn(3) {
		early = "Early"
	}
	ids := l.ids()
	if a.risks(noSuchNode) {
		ids += " \\cup {0}"
	}
	if !l.own && a.oneIn(3) {
		a.say("%s := [to |-> %s, body |-> %s];", a.view(l.name, early+"Multicast", false), pick(a.Rand, ids, "("+ids+") \\ {self}"), a.message("0"))
		return
	}
	a.say("with (to \\in %s) { %s := %s;", ids, a.mailbox(l, early+l.macro(), "to", 1+a.IntN(2)), a.message("to"))
	a.set(sentVar+l.name, a.message("to"))
	a.say("};")
}

func (a *action) readResource() {
	switch a.IntN(8) {
	case 0:
		a.readClock()
	case 1:
		a.set("expired", flag(a.timer()))
	case 2:
		a.set("suspected", flag(fmt.Sprintf("%s[%d]", a.detector(), a.base+1)))
	case 3:
		a.readNonce()
	case 4:
		for _, l := range a.usableLinks() {
			macro := "LinkLength"
			if l.own {
				macro = "Count"
			}
			a.set("waiting", a.mailbox(l, macro, "self", 1))
		}
	case 5:
		a.uses("read")
		a.set("digit", a.view(a.global("derived"+a.name, "0", fmt.Sprintf(`read = "%s %% 3"`, a.count())), "Digit", false))
	case 6:
		a.set("pressure", a.view(a.global("memory", "Unlimited"), "MemoryPressure", false))
	case 7:
		if a.role.disk && a.splits {
			a.uses("Flushed")
			a.set("flushed", "Flushed("+a.variable("kept")+")")
		}
	}
}

func (a *action) readNonce() {
	if !a.ordersNonces {
		a.set("nonce", a.view(a.global("nonces", "0"), "Nonce", false))
	}
}

// compareNonces makes the first step read three nonces, and store their order.
func (p *process) compareNonces() {
	p.uses("nonces compared")
	p.calm = true
	names := []string{"nonceX", "nonceY", "nonceZ"}
	for _, name := range names {
		p.atStart(name, p.view(p.global("nonces", "0"), "Nonce", false))
	}
	for i, name := range names {
		p.atStart(name+"Rose", flag(p.variable(name)+" < "+p.variable(names[(i+1)%len(names)])))
	}
}

// useGlobal changes a global that is node state, or reads one that never changes.
func (a *action) useGlobal() {
	zeros := "[n \\in " + a.role.processes[0].ids() + " |-> 0] \\* " + a.mark()
	suffix := a.role.processes[0].name
	var name, place string
	switch a.IntN(5) {
	case 0:
		a.uses("global indexed by id")
		name = a.global("owned"+suffix, zeros)
		place = a.view(name, "", true) + "[" + a.first() + "]"
	case 1:
		name = a.global("counters"+suffix, zeros)
		place = a.view(name, "Counter", true) + "[" + a.first() + "]"
	case 2:
		a.uses("private")
		name = a.global("private"+suffix, "0", `kind = "private"`)
		place = a.view(name, "", false)
	case 3:
		if a.role.size > 1 {
			return
		}
		a.uses("global of one node")
		name = a.global("sole"+suffix, "0 \\* "+a.mark())
		place = a.view(name, "", false)
	case 4:
		a.readConstantGlobal()
		return
	}
	a.atStart("first"+name, place)
	if a.claim(name) {
		a.set("saw"+name, place)
		a.say("%s := %s + 1;", place, a.variable("saw"+name))
	}
}

func (a *action) readConstantGlobal() {
	a.uses("global that no node writes")
	a.set("given", a.view(a.global("given", "7"), "", false))
	if a.risks(clientsGlobal) {
		// Every order then changes it.
		for i := range a.clients {
			if !a.declared["writer"] {
				a.clients[i] += " given := 8;"
			}
		}
		a.declared["writer"] = true
	}
}

// useBoot arms or disarms the witness. The first step reads the boot state.
func (a *action) useBoot() {
	first := a.role.processes[0]
	boot := a.view(a.global("boot"+first.name, "Boots("+first.ids()+")"), "Boot", true) + "[" + a.first() + "]"
	a.atStart("state", `LET s == `+boot+` IN CASE s = "founded" -> 1 [] s = "intact" -> 2 [] s = "unknown" -> 3 [] OTHER -> 4`)
	if a.claim("boot") {
		a.say("%s := %s;", boot, pick(a.Rand, "TRUE", "TRUE", "FALSE"))
	}
}
