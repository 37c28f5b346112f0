package payments_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// till sends pipelines through one caller. Each funds a new account, pays all of that to a shop, and reads it, between two
// appends of a mark to a tape. Only the appends have no id.
type till struct {
	name   string
	call   caller
	until  string
	rounds [][]string   // the replies
	served atomic.Int64 // rounds whose transfer was confirmed in the pipeline
}

// The places of a round's commands.
const (
	opening = iota
	funding
	paying
	reading
	closing
)

// slotsOfTill is how many its rounds go through, to meet each group.
const slotsOfTill = 8

func (l *till) tag(round int) string { return fmt.Sprintf("{%s/%d}", l.name, round%slotsOfTill) }

// keepsOrder is false of the cluster client that has no pipeline, and resends each redirected call by itself.
func (l *till) keepsOrder() bool { return l.name != "node-redis" }

func mark(round, place int) string { return fmt.Sprintf("%06d%d,", round, place) }

func (l *till) commands(round int) []string {
	account, tape := fmt.Sprint(l.tag(round), round), l.tag(round)+"tape"
	return []string{
		opening: "APPEND " + tape + " " + mark(round, opening),
		funding: fmt.Sprintf("FCALL once 1 %s fund-%d %s INCRBY %[1]s 10", account, round, l.until),
		paying:  fmt.Sprintf("FCALL transfer 1 %s pay-%d %s %sshop 10", account, round, l.until, l.tag(round+1)),
		reading: "GET " + account,
		closing: "APPEND " + tape + " " + mark(round, closing),
	}
}

func (l *till) work(stop *atomic.Bool) {
	for ; !stop.Load(); time.Sleep(10 * time.Millisecond) {
		replies := strings.Split(l.call(strings.Join(l.commands(len(l.rounds)), "\t")), "\t")
		if l.rounds = append(l.rounds, replies); len(replies) <= closing {
			return
		} else if replies[paying] == "OK" {
			l.served.Add(1)
		}
	}
}

// judge holds the replies against each other, and against what the store has in the end.
func (l *till) judge(t *testing.T, do func(command string) string) {
	var tapes [slotsOfTill]string
	var takings [slotsOfTill]int
	for slot := range tapes {
		tapes[slot] = do("GET " + l.tag(slot) + "tape")
		if marks := strings.Split(strings.TrimSuffix(tapes[slot], ","), ","); len(slices.Compact(slices.Sorted(slices.Values(marks)))) < len(marks) {
			t.Errorf("%s: a write applied twice in %s", l.name, tapes[slot])
		}
	}
	for round, replies := range l.rounds {
		if len(replies) <= closing {
			t.Errorf("%s: round %d gave %q", l.name, round, replies)
			return
		}
		commands, tape := l.commands(round), tapes[round%slotsOfTill]
		funded, paid := do(commands[funding]), do(commands[paying])
		left := "10"
		if paid == "OK" {
			left = "0"
			takings[(round+1)%slotsOfTill] += 10
		}
		isRight := funded == "10" && fits(replies[funding], funded) && fits(replies[paying], paid) && do(commands[reading]) == left
		isInOrder := replies[funding] != "10" || paid == "OK" && (replies[paying] != "OK" || fits(replies[reading], "0"))
		ends := map[int]int{}
		for _, place := range []int{opening, closing} {
			at := strings.Index(tape, mark(round, place))
			if end, err := strconv.Atoi(replies[place]); err == nil {
				ends[place] = end
				isRight = isRight && at >= 0 && end == at+len(mark(round, place))
			} else {
				isRight = isRight && (isOpen(replies[place]) || isRefused(replies[place]) && at < 0)
			}
		}
		isInOrder = isInOrder && (len(ends) < 2 || ends[opening] < ends[closing])
		if !isRight || !isInOrder && l.keepsOrder() {
			t.Errorf("%s: round %d gave %q, and its repeats %q and %q", l.name, round, replies, funded, paid)
		}
	}
	for slot, want := range takings {
		if got := do("GET " + l.tag(slot) + "shop"); got != strconv.Itoa(want) && (got != "" || want != 0) {
			t.Errorf("%s: a shop that was paid %d has %q", l.name, want, got)
		}
	}
}

func isRefused(reply string) bool { return strings.HasPrefix(reply, "ERR ") && !isOpen(reply) }

// fits reports whether a reply is a result, or claims none.
func fits(reply, result string) bool { return reply == result || isOpen(reply) || isRefused(reply) }

// openTills has one work for each caller, until stop returns. awaitAll returns once each has been served anew.
func openTills(t *testing.T, callers map[string]caller) (tills []*till, awaitAll, stop func()) {
	var stopped atomic.Bool
	var all sync.WaitGroup
	for _, name := range slices.Sorted(maps.Keys(callers)) {
		l := &till{name: name, call: callers[name], until: fmt.Sprint("@", time.Now().Unix()+86400)}
		tills = append(tills, l)
		all.Go(func() { l.work(&stopped) })
	}
	t.Cleanup(func() { stopped.Store(true) })
	awaitAll = func() {
		t.Helper()
		for _, l := range tills {
			before := l.served.Load()
			eventually(t, l.name+" is served", func() bool { return l.served.Load() > before+1 })
		}
	}
	return tills, awaitAll, func() {
		stopped.Store(true)
		all.Wait()
	}
}

func TestWithAllDefaultsEachLibraryGetsRightAnswersOrARefusal(t *testing.T) {
	t.Parallel()
	s := upWith(t, 2, nil)
	tills, awaitAll, stop := openTills(t, s.callers())
	awaitAll()

	paused := s.leaderOf(0)
	pid := s.nodes()[paused].Pid
	if pid <= 0 {
		t.Fatalf("node %d has stopped by itself", paused)
	}
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	time.Sleep(time.Second) // past the proxy's timeout
	must(t, syscall.Kill(pid, syscall.SIGCONT))
	awaitAll()

	killed := s.leaderOf(1)
	s.kill(killed)
	s.start(killed)
	awaitAll()

	must(t, s.proxyProcess.Process.Signal(syscall.SIGTERM), s.proxyProcess.Wait())
	s.startProxy()
	awaitAll()

	stop()
	var all sync.WaitGroup
	for _, l := range tills {
		all.Go(func() { l.judge(t, s.do) })
	}
	all.Wait()
}

// The followers are paused, so that each write has reached the leader and has no reply when the proxy is killed.
func TestNoLibraryDoublesAWriteWhenTheProxyIsKilled(t *testing.T) {
	t.Parallel()
	s := upWith(t, 1, []string{"--timeout", "4s"})
	callers := s.callers()
	maps.DeleteFunc(callers, func(name string, _ caller) bool { return !strings.HasSuffix(name, "-proxy") })
	for name, call := range callers {
		call.insist("SET " + name + " 0")
	}
	leader, nodes := s.leaderOf(0), s.nodes()
	signalFollowers := func(signal syscall.Signal) {
		for id, n := range nodes {
			if id != leader && n.Pid > 0 {
				must(t, syscall.Kill(n.Pid, signal))
			}
		}
	}
	signalFollowers(syscall.SIGSTOP)
	var all sync.WaitGroup
	for name, call := range callers {
		all.Go(func() {
			reply := call("INCR " + name)
			if value := call.insist("GET " + name); value != "1" && value != "0" || !fits(reply, value) {
				t.Errorf("%s: one increment gave %q, and left %q", name, reply, value)
			}
		})
	}
	time.Sleep(100 * time.Millisecond) // a write that comes later proves less, and must still be right
	must(t, s.proxyProcess.Process.Kill())
	_ = s.proxyProcess.Wait() // it says so
	signalFollowers(syscall.SIGCONT)
	s.startProxy()
	all.Wait()
}
