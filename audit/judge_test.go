package audit

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// The promises that a record can break.
const (
	durable      = "no acknowledged write is lost"
	neverApplied = "a refused write never applies"
	linearizable = "linearizable, in each connection's order, with ONCE applied once"
	sticky       = "nothing runs after MOVED on its connection"
	redirected   = "every write after MOVED gets MOVED too"
	noMajority   = "nodes without a sure majority serve nothing"
	prompt       = "answers come within 2 s"
	roomless     = "a read, a delete or the retry of an applied ONCE never gets OOM"
	decided      = "the checker reached a verdict"
)

const (
	limit    = 2 * time.Second // for an answer, and for a failover
	usual    = time.Second     // for the median failover
	draining = 4 * time.Second // for which a host may redirect clients after SIGTERM
)

// span is a time during which something holds for some nodes.
type span struct {
	from, to time.Duration
	nodes    []int
	why      string
}

// record is all that clients saw, and what the faults imply. Each connection's ops are in order.
type record struct {
	ops     []op
	barred  []span // these nodes have no majority
	stopped []span // these nodes were paused, or overloaded on purpose
}

type finding struct{ promise, detail string }

func judge(r record) []finding {
	return slices.Concat(judgeReceipts(r), judgeCells(r), judgeRedirects(r), judgeBarred(r), judgeDelays(r), judgeOOM(r))
}

// A receipt is a key that is written by one attempt only, or again after MOVED, so nothing can hide its fate.
// Only one that was acknowledged is ever deleted.
func (o op) onReceipts() bool { return strings.HasPrefix(o.args[1], "{receipt") }

func judgeReceipts(r record) (found []finding) {
	last, deletes := map[string]string{}, map[string]outcome{}
	notRefused := map[[2]string]bool{} // by key and value, since a refused write may have been sent again
	for _, o := range r.ops {
		if o.onReceipts() && o.args[0] == "SET" && o.outcome() != refused {
			notRefused[[2]string(o.args[1:])] = true
		}
		if o.onReceipts() && o.args[0] == "DEL" && o.outcome() != refused {
			for _, key := range o.args[1:] {
				deletes[key] = o.outcome()
			}
		}
		if o.onReceipts() && o.args[0] == "MGET" && strings.HasPrefix(o.reply, "*") {
			for i, value := range elements(o.reply) {
				last[o.args[1+i]] = value
			}
		}
	}
	for _, o := range r.ops {
		if !o.onReceipts() || o.args[0] != "SET" || o.outcome() == refused && notRefused[[2]string(o.args[1:])] {
			continue
		}
		got := last[o.args[1]]
		there, promise := got == "$"+o.args[2], ""
		deletion, isDeleted := deletes[o.args[1]]
		switch {
		case got == "":
			promise = decided
		case isDeleted && got == null:
			continue
		case isDeleted && deletion == answered:
			promise = durable
		case o.outcome() == refused && got != null:
			promise = neverApplied
		case o.outcome() == answered && o.reply != "+OK", !there && got != null:
			promise = linearizable
		case !there && (o.outcome() == answered || o.outcome() == dropped):
			promise = durable
		default:
			continue
		}
		found = append(found, finding{promise, fmt.Sprintf("%v; at the end it was %q", o, got)})
	}
	return found
}

func judgeCells(r record) (found []finding) {
	cells := map[string][]op{}
	for _, o := range r.ops {
		if !o.onReceipts() && o.args[0] != "TICKET" {
			cells[tagOf(o.args[1])] = append(cells[tagOf(o.args[1])], o)
		}
	}
	var mu sync.Mutex
	var wg sync.WaitGroup
	workers := make(chan struct{}, min(runtime.GOMAXPROCS(0), 6))
	for tag, ops := range cells {
		workers <- struct{}{}
		wg.Go(func() {
			defer func() { <-workers }()
			result := linearize(ops, pickByLength(4*time.Minute, time.Minute)) // A short run may be starved.
			if result == porcupine.Ok {
				return
			}
			f := finding{linearizable, "cell " + tag}
			if result == porcupine.Unknown {
				f.promise = decided
			}
			mu.Lock()
			defer mu.Unlock()
			found = append(found, f)
		})
	}
	wg.Wait()
	return found
}

func judgeRedirects(r record) (found []finding) {
	moved := map[int64]op{}
	for _, o := range r.ops {
		if !o.own || o.malformed() || o.reply == "" {
			continue
		}
		if o.isRedirect() {
			moved[o.conn] = o
		} else if earlier, ok := moved[o.conn]; ok && (!o.isRead() || o.outcome() != refused) {
			f := finding{sticky, fmt.Sprintf("%v, after %v", o, earlier)}
			if o.outcome() == refused {
				f.promise = redirected
			}
			found = append(found, f)
		}
	}
	return found
}

func (o op) gotOOM() bool { return strings.HasPrefix(o.reply, "-OOM ") }

// judgeOOM takes an id for applied once an attempt has its result, or if one that comes earlier on the connection gets it.
func judgeOOM(r record) (found []finding) {
	applied := map[string][]op{}
	for _, o := range r.ops {
		if o.args[0] == "ONCE" && o.outcome() == answered {
			applied[o.args[3]] = append(applied[o.args[3]], o)
		}
	}
	for _, o := range r.ops {
		before := func(first op) bool { return first.done < o.call || first.conn == o.conn && first.done < o.done }
		if o.gotOOM() && (o.isRead() || o.args[0] == "DEL" || o.args[0] == "ONCE" && slices.ContainsFunc(applied[o.args[3]], before)) {
			found = append(found, finding{roomless, o.String()})
		}
	}
	return found
}

// covers says whether the op began and ended inside the span, at one of its nodes.
func (s span) covers(o op) bool {
	return o.own && s.from < o.call && o.done < s.to && slices.Contains(s.nodes, o.node)
}

func judgeBarred(r record) (found []finding) {
	for _, o := range r.ops {
		if o.outcome() == refused || o.outcome() == unknown || o.malformed() {
			continue
		}
		for _, s := range r.barred {
			if s.covers(o) {
				found = append(found, finding{noMajority, fmt.Sprintf("%v, with %s", o, s.why)})
			}
		}
	}
	return found
}

// waited is how long a running node kept the client waiting, whether or not it then answered.
func (r record) waited(o op) time.Duration {
	for _, s := range r.stopped {
		if o.call < s.to && s.from < o.done && slices.Contains(s.nodes, o.node) {
			return 0
		}
	}
	return o.done - o.call
}

func judgeDelays(r record) (found []finding) {
	for _, o := range r.ops {
		if o.done-o.call > limit && r.waited(o) > limit {
			found = append(found, finding{prompt, o.String()})
		}
	}
	return found
}
