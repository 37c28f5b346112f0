package proxy

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
)

// successor is the next proxy at the same address of the same machine.
func (w *world) successor() *world {
	return newWorld(w.t, "", func(next *world) { next.name, next.stores, next.dir = w.name, w.stores, w.dir })
}

func TestAWriteThatIsResentAfterAKillOfTheProxyDoesNotRunAgain(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.pass(w.reach() + 2*time.Second)
	c.send("add b 1\nonce b id add b 2\n")
	w.work()
	for range 2 { // the second is killed too
		w = w.successor()
		w.expect(w.connect("add b 1\nonce b id add b 2\nget b\n"), "-"+errSuspect, "+OK", bulk("012"))
		w.pass(resendsWithin - time.Second)
	}
	w.expect(w.connect("add b 0\nadd b 3\nadd b 3\nadd b 1\n"), "+OK", "+OK", "+OK", "-"+errSuspect)
	w.pass(time.Second)
	w.expect(w.connect("add b 1\nget b\n"), "+OK", bulk("0120331"))
}

func TestNoWriteIsSuspectAfterAStopOrAKillAtRest(t *testing.T) {
	stopped, idle := newWorld(t, ""), newWorld(t, "")
	stopped.warm()
	stopped.stopInOrder()
	idle.warm()
	idle.pass(idle.reach() + 2*time.Second)
	stopped.successor().warm()
	idle.successor().warm()
}

// restore puts another cluster at the addresses, and lets the proxy find it.
func (w *world) restore() {
	w.kill()
	w.found("restored")
	w.connect("get b\n")
	w.pass(2 * timeout)
}

func TestAProxyThatHasChangedClustersDoublesNoWriteWhenItIsKilled(t *testing.T) {
	w := newWorld(t, "")
	w.warm()
	w.restore()
	w.warm().send("add b x\n")
	w.work()
	w = w.successor()
	w.expect(w.connect("add b x\nadd b y\nget b\n"), "-"+errSuspect, "+OK", bulk("0xy"))
}

func TestAProxyThatHasChangedClustersServesAndLeavesNoRecord(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		w := newWorld(t, "")
		if w.warm(); isLost {
			_ = os.Remove(w.recent.path)
		}
		w.restore()
		w.warm()
		w.stopInOrder()
		if files, _ := os.ReadDir(w.dir); len(files) > 0 {
			t.Errorf("the records are %v", files)
		}
	}
}

func TestAWriteThatIsResentAfterAPauseOfTheProxyDoesNotRunAgain(t *testing.T) {
	for _, isAnswered := range []bool{false, true} { // though the reply has not left
		w := newWorld(t, "")
		c := w.warm()
		c.send("add b 1\n")
		if w.work(); isAnswered {
			w.pass(0)
		}
		w.now += time.Minute
		early := w.connect("add b 1\n")
		c.sever()
		w.expect(early, "-"+errSuspect)
		w.pass(resendsWithin - time.Second)
		w.expect(w.connect("add b 1\nadd b 2\n"), "-"+errSuspect, "+OK")
		w.pass(time.Second)
		w.expect(w.connect("add b 1\nget b\n"), "+OK", bulk("0121"))
	}
}

func TestAPauseAtWhichNoWriterGivesUpLeavesNoWriteSuspect(t *testing.T) {
	w := newWorld(t, "")
	done, patient := w.warm(), w.warm()
	w.pass(time.Second)
	reader := w.connect("get b\n")
	patient.send("add b 1\n")
	w.work()
	w.now += time.Minute
	done.sever()
	reader.sever()
	w.pass(timeout)
	patient.out = nil
	patient.send("add b 1\nget b\n")
	w.expect(patient, "+OK", bulk("0011"))
}

// The proxy needs many ticks to read what is in its sockets, and meets the last connection late.
func TestNoWriteRunsThatWasSentDuringAPause(t *testing.T) {
	w := newWorld(t, "")
	var clients []*wire
	for range 4 {
		clients = append(clients, w.connect(""))
	}
	w.now += time.Minute
	for _, c := range clients {
		c.send(strings.Repeat("add b 1\n", largeSize))
		w.pass(timeout / 2)
		c.send("add b 2\n")
	}
	w.pass(timeout)
	w.expect(w.connect("add b 3\nget b\n"), "+OK", bulk("3"))
}

// It gets no reply while it sends, and so does not learn of the hang-up until the end.
func TestALongPipelineThatAPauseHasCutStaysSuspectUntilItHasBeenRead(t *testing.T) {
	w := newWorld(t, "")
	c := w.connect("client setinfo lib-name go-redis\nadd b 1\nadd")
	w.pass(tickEvery)
	w.now += time.Minute
	for range 2 * timeout / tickEvery {
		c.send(" b 2\nadd")
		w.pass(tickEvery)
	}
	c.sever()
	w.pass(timeout)
	w.expect(w.connect("add b 1\nget b\n"), "-"+errSuspect, bulk("1"))
}

func TestAllRecentWritesAreSuspectAndFewOthers(t *testing.T) {
	for writes, mostOthers := range map[int]int{100_000: 1000, 2 * buckets * ways: 2 * buckets * ways} { // the second overflows
		r := newWorld(t, "").recent
		suspects := func(value string) (count int) {
			for i := range writes {
				if r.note(hashOf([][]byte{strconv.AppendInt(nil, int64(i)*2654435761, 36), []byte(value)}), time.Second) {
					count++
				}
			}
			return count
		}
		suspects("old")
		r.suspectLast(time.Second)
		if repeats, others := suspects("old"), suspects("new"); repeats < writes || others > mostOthers {
			t.Errorf("of %d writes, %d repeats and %d others are suspect", writes, repeats, others)
		}
	}
}
