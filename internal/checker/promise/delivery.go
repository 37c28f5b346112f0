package promise

import (
	"cmp"
	"fmt"
	"slices"

	"instep/internal/front/value"
	"instep/internal/model/layout"
)

// This file requires that a link's macros can follow what the real link does with several messages.
// The macros only carry messages, so what they do depends only on who sends, and on how many come and go.

const (
	leastRun = 24  // messages in the long run of one sender
	mostRun  = 400 // the same, if the macros have large numbers
	mixedRun = 4   // messages in the runs of two senders
	mostKept = 8   // states of the variable that a run goes on from

	// A write and a read may build this many items, times the square of the length of the run.
	// A macro that chooses a place or two in its queue stays below that, and one that chooses a subset or an order does not.
	mostWork = 32
)

// traffic is something that a real link can do. The n-th message is sent by senders[n], and they are read in some order.
type traffic struct {
	senders []access
	order   []int
	window  int // how many are sent ahead, if the macros let them
	enough  int // if not 0, the run may end after so many, should more be too much work
}

func inOrder(window int, senders ...access) traffic {
	order := make([]int, len(senders))
	for n := range order {
		order[n] = n
	}
	return traffic{senders: senders, order: order, window: window}
}

// judgeOrder requires that what a and any other sender send can be read in the order sent.
func (t *trial) judgeOrder(key value.Value, a, read access, senders []access) {
	var runs []traffic
	for _, b := range senders {
		runs = append(runs, inOrder(3, a, b, a))
	}
	// A long run costs more, so the first sender of each view stands for the others.
	n := mixedRun
	enough := 0
	if i := slices.IndexFunc(senders, func(b access) bool { return b.view == a.view }); senders[i].node == a.node {
		enough = t.enoughMessages(a, read)
		n = max(leastRun, enough)
	}
	for _, window := range []int{1, 2, n} {
		run := inOrder(window, slices.Repeat([]access{a}, n)...)
		run.enough = enough
		runs = append(runs, run)
	}
	t.requireDelivery(t.followsAll(key, read, runs) && t.reachesAll(key, a, read), a, read)
}

// reachesAll reports whether a multicast to several mailboxes reaches the one at key, and one to another leaves it alone.
func (t *trial) reachesAll(key value.Value, a, read access) bool {
	return a.how.Access().Index != layout.InValue || !slices.ContainsFunc(domain(t.initial), func(other value.Value) bool {
		both := t.cast(t.start(), a, value.Set(key, other), first)
		then := t.cast(t.write(t.start(), a, key, first), a, value.Set(other), second)
		return len(both) > 0 && !t.gives(both, read, key, first) || len(then) > 0 && !value.Equal(other, key) && !t.gives(then, read, key, first)
	})
}

func (t *trial) requireDelivery(passed bool, a, read access) {
	p := t.linkPromise(a, read, "delivery", "cannot always deliver each message in the order sent", "let the macro keep a queue, whose write waits while it is full")
	p.isUnsound = true
	t.require(passed, a, p)
}

// mixes lists the ways in which two senders can send a few messages, and those can be read with each sender's in order.
// The reads of the first list are in the order sent.
func mixes(a, b access) (plain, overtaking []traffic) {
	for pattern := 1; pattern < 1<<mixedRun-1; pattern++ {
		var senders []access
		var lanes [2][]int
		for n := range mixedRun {
			senders = append(senders, []access{a, b}[pattern>>n&1])
			lanes[pattern>>n&1] = append(lanes[pattern>>n&1], n)
		}
		for _, order := range interleavings(lanes[0], lanes[1]) {
			runs := []traffic{{senders: senders, order: order, window: 2}, {senders: senders, order: order, window: mixedRun}}
			if slices.IsSorted(order) {
				plain = append(plain, runs...)
			} else {
				overtaking = append(overtaking, runs...)
			}
		}
	}
	return plain, overtaking
}

func interleavings(x, y []int) (all [][]int) {
	if len(x) == 0 || len(y) == 0 {
		return [][]int{slices.Concat(x, y)}
	}
	for _, rest := range interleavings(x[1:], y) {
		all = append(all, slices.Concat(x[:1], rest))
	}
	for _, rest := range interleavings(x, y[1:]) {
		all = append(all, slices.Concat(y[:1], rest))
	}
	return all
}

func (t *trial) followsAll(key value.Value, read access, runs []traffic) bool {
	return !slices.ContainsFunc(runs, func(run traffic) bool { return !t.follows(key, read, run) })
}

// follows reports whether the macros can do what run does, as far as their bound on a mailbox lets them.
func (t *trial) follows(key value.Value, read access, run traffic) bool {
	states := t.start()
	sent := 0
	for done := 0; done < len(run.order) && len(states) > 0; {
		unread := run.order[done:]
		if sent < len(run.senders) && (sent-done < run.window || unread[0] >= sent) {
			a := run.senders[sent]
			written := t.write(states, a, key, numbered(sent))
			if kept := likeliest(written, unread, sent+1); len(kept) > 0 {
				states = kept
				sent++
				if t.endsEarly(key, read, run, states[0], sent) {
					run.senders = run.senders[:sent]
					run.order = run.order[:sent]
				}
				continue
			}
			if !t.isFull(key, a, read, written, sent-done) {
				return false
			}
			if unread[0] >= sent {
				return true
			}
		}
		states = likeliest(t.read(states, read, key, numbered(unread[0])), unread[1:], sent)
		done++
	}
	return len(states) > 0
}

// endsEarly reports whether run must send no more, since the macros have too much work in the state that it has reached.
// They are untried if it has not sent enough by then.
func (t *trial) endsEarly(key value.Value, read access, run traffic, state value.Value, sent int) bool {
	n := len(run.senders)
	if run.enough == 0 || sent < mixedRun || sent == n {
		return false
	}
	before := t.arena.Bulk
	ways := len(t.write([]value.Value{state}, run.senders[sent], key, numbered(sent)))
	ways += len(t.run([]value.Value{state}, read, key, numbered(sent-1), func(value.Value) bool { return true }))
	if t.arena.Bulk-before+ways*sent <= mostWork*n*n {
		return false
	}
	if sent < run.enough {
		for _, a := range []access{run.senders[sent], read} {
			t.untried(a, fmt.Sprintf("it has too many choices to be tried with more than %d messages, and its numbers call for %d", sent, run.enough))
		}
	}
	return true
}

// isFull reports whether a write that could not add its message to those held has met a bound. It led to the states written.
func (t *trial) isFull(key value.Value, a, read access, written []value.Value, held int) bool {
	if len(written) > 0 {
		// If any message can be lost at once, any few can still be those that arrive.
		return held > 0 && t.Kind == layout.KindLink && t.drops(key, a, read)
	}
	if a.readsOthers() {
		t.failsToCarry(a) // a trial cannot tell that from waiting
	}
	return true
}

func numbered(n int) value.Value { return value.Model(fmt.Sprint("message ", n)) }

// likeliest picks a few of the states that hold each unread message of those sent, for a macro with choices can have very many.
// It prefers those that hold the fewest others, and then those that hold them in the order of reading or its reverse.
func likeliest(states []value.Value, unread []int, sent int) (best []value.Value) {
	type ranked struct {
		state           value.Value
		held, unordered int
	}
	var wanted []value.Value
	for _, n := range unread {
		if n < sent {
			wanted = append(wanted, numbered(n))
		}
	}
	backwards := slices.Clone(wanted)
	slices.Reverse(backwards)
	var all []ranked
	for _, state := range states {
		held := modelValues(nil, state)
		if slices.ContainsFunc(wanted, func(m value.Value) bool { return !slices.Contains(held, m) }) {
			continue
		}
		r := ranked{state: state, held: len(held)}
		held = slices.DeleteFunc(held, func(m value.Value) bool { return !slices.Contains(wanted, m) })
		if held = slices.Compact(held); !slices.Equal(held, wanted) && !slices.Equal(held, backwards) {
			r.unordered = 1
		}
		all = append(all, r)
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Or(a.held-b.held, a.unordered-b.unordered) })
	for _, r := range all {
		if len(best) < mostKept && !has(best, r.state) {
			best = append(best, r.state)
		}
	}
	return best
}

// modelValues appends those that are anywhere in v.
func modelValues(to []value.Value, v value.Value) []value.Value {
	if v.Kind() == value.KindModel {
		return append(to, v)
	}
	if v.Kind() == value.KindSet || v.IsFunc() {
		for _, part := range slices.Concat(v.Items(), domain(v)) {
			to = modelValues(to, part)
		}
	}
	return to
}
