package promise

import (
	"fmt"
	"slices"

	"instep/internal/front/value"
	"instep/internal/model/layout"
)

// This file judges a design's own macros on a link.

// judgeMailbox tries a read of one mailbox with each send that may go there.
func (t *trial) judgeMailbox(read access, key value.Value) {
	senders := t.senders(key)
	for _, a := range senders {
		if !a.isOwn() && !read.isOwn() {
			continue
		}
		if !t.gives(t.write(t.start(), a, key, first), read, key, first) {
			t.failsToCarry(read, a)
			continue
		}
		if t.carries() {
			t.judgeOrder(key, a, read, senders)
		}
		b := slices.IndexFunc(senders, func(b access) bool { return b.node != a.node && b.isLikelyTo(key) })
		if b >= 0 && a.isLikelyTo(key) {
			t.judgeTwoSenders(key, a, senders[b], read)
		}
		t.require(!t.merges(key, a, read) && !t.mindsRepeats(key, a, read), a,
			t.linkPromise(a, read, "equal messages", "drops or holds up a message that equals an earlier one", "let the macro keep a bag"))
		if t.Kind == layout.KindLink {
			loss := t.linkPromise(a, read, "loss", "loses no message", `let its write drop the message; or set kind = "reliable-link"`)
			loss.isLiveness = t.overtakes(key, a, a, read)
			t.require(loss.isLiveness && t.drops(key, a, read), a, loss)
		}
	}
}

// judgeTwoSenders requires that the messages of two nodes can be read in any order that keeps each node's own.
func (t *trial) judgeTwoSenders(key value.Value, a, b, read access) {
	overtakes := t.overtakes(key, a, b, read)
	if t.carries() {
		plain, overtaking := mixes(a, b)
		t.requireDelivery(t.followsAll(key, read, plain), a, read)
		overtakes = overtakes && t.followsAll(key, read, overtaking)
	}
	t.require(overtakes, a,
		t.linkPromise(a, read, "order of senders", "keeps one order across all senders", "let the macro keep a queue for each sender"))
}

func (t *trial) linkPromise(send, read access, name, promised, weaker string) Promise {
	macro := read.view.Macro
	if !read.isOwn() {
		macro = send.view.Macro
	}
	return Promise{
		Name:    name,
		Message: fmt.Sprintf("the macro %s %s, so no check has explored what the real link %s can do", macro, promised, t.Var.Short),
		Hint:    fmt.Sprintf("%s, with the initial value Links(ids); or %s", t.standardHint(read), weaker),
	}
}

// senders lists the sends that may go to the mailbox at key.
func (t *trial) senders(key value.Value) []access {
	return slices.DeleteFunc(slices.Clone(t.accesses), func(a access) bool { return !a.sends() || !a.key.IsNone() && !value.Equal(a.key, key) })
}

// judgeLength requires that a message on its way can be counted, and can be missed.
func (t *trial) judgeLength(read access, key value.Value) {
	isExact := func(a access) bool {
		sent := t.write(t.start(), a, key, first)
		return len(sent) > 0 && (!t.gives(sent, read, key, value.Int(0)) || !t.gives(sent, read, key, value.Int(1)))
	}
	t.allows(t.gives(t.start(), read, key, value.Int(0)) && !slices.ContainsFunc(t.senders(key), isExact), read,
		"length", "does not give each length from 0 to the number of messages on their way")
}

// judgeToggle requires that a toggle can read TRUE, and that a write can leave the link as it is.
func (t *trial) judgeToggle(a access, key value.Value) {
	isStart := func(state value.Value) bool { return value.Equal(state, t.initial) }
	isHeeded := func(written value.Value) bool {
		return !slices.ContainsFunc(t.write(t.start(), a, key, written), isStart)
	}
	if a.isRead() {
		t.allows(t.gives(t.start(), a, key, value.True), a, "disconnection", "starts disconnected")
	} else if slices.ContainsFunc(a.flags(), isHeeded) {
		t.require(false, a, Promise{
			Name: "disconnection", isUnsound: true, write: a.pos(),
			Message: fmt.Sprintf("compiled code disconnects %s in the model, but a real link ignores that", t.Var.Short),
			Hint:    "leave that branch out of a real node, with `never` in instep.toml",
		})
	}
}

// overtakes reports whether a message that b sends can be read before one that a sent earlier.
// If they are different nodes, the earlier message must still be there afterwards.
func (t *trial) overtakes(key value.Value, a, b, read access) bool {
	both := t.write(t.write(t.start(), a, key, first), b, key, second)
	after := t.read(both, read, key, second)
	if a.node != b.node {
		after = t.read(after, read, key, first)
	}
	return len(after) > 0
}

// merges reports whether a message that is sent twice can be read, but not twice.
func (t *trial) merges(key value.Value, a, read access) bool {
	once := t.read(t.write(t.write(t.start(), a, key, first), a, key, first), read, key, first)
	return len(once) > 0 && len(t.read(once, read, key, first)) == 0
}

// mindsRepeats reports whether three messages that get through if they differ do not if some are equal.
func (t *trial) mindsRepeats(key value.Value, a, read access) bool {
	if !t.carriage.compares() {
		return false
	}
	getThrough := func(atOnce int, messages ...value.Value) bool {
		states := t.start()
		for some := range slices.Chunk(messages, atOnce) {
			for _, m := range some {
				states = t.write(states, a, key, m)
			}
			for _, m := range some {
				states = t.read(states, read, key, m)
			}
		}
		return len(states) > 0
	}
	return slices.ContainsFunc([]int{1, 2, 3}, func(n int) bool {
		return getThrough(n, first, second, third) && (!getThrough(n, first, first, first) ||
			!getThrough(n, first, first, second) || !getThrough(n, first, second, first) || !getThrough(n, first, second, second))
	})
}

// drops reports whether a message can be gone as soon as it is sent.
func (t *trial) drops(key value.Value, a, read access) bool {
	return slices.ContainsFunc(t.write(t.start(), a, key, first), func(state value.Value) bool {
		return len(t.read([]value.Value{state}, read, key, first)) == 0
	})
}
