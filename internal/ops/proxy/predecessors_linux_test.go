package proxy

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// overlap stops a proxy that has just had a write, and starts the next. The file has the first one's lock as another process would.
func overlap(t *testing.T, old *world) (next *world, lock *os.File) {
	t.Helper()
	old.connect("add b 7\n")
	old.pass(tickEvery)
	old.stop()
	lock, err := os.OpenFile(old.recent.file.Name(), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = lock.Close() })
	take := func() error { return unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) }
	if take() == nil {
		t.Fatal("the proxy has not locked its record")
	} else if err := unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}); err != nil {
		t.Fatal(err)
	} else if err := take(); err != nil {
		t.Fatal(err)
	}
	return old.successor(), lock
}

func TestAProxyThatStartsWhileTheLastStopsSuspectsNothingAndKeepsItsRecord(t *testing.T) {
	old := newWorld(t, "")
	next, lock := overlap(t, old)
	for range 20 {
		old.pass(timeout / 4)
		next.pass(timeout / 4)
	}
	next.expect(next.connect("add b 7\n"), "+OK")
	old.stopInOrder()
	_ = lock.Close()
	next.expect(next.connect("add b 7\nadd b 8\n"), "+OK", "+OK")
	last := next.successor()
	last.expect(last.connect("add b 8\nget b\n"), "-"+errSuspect, bulk("7778"))
	if files, _ := os.ReadDir(last.dir); len(files) != 1 {
		t.Errorf("the records are %v", files)
	}
}

func TestAProxyThatIsInterruptedWhileItStopsDoublesNoWrite(t *testing.T) {
	for name, interrupt := range map[string]func(next *world, lock *os.File) *world{
		"killed":               func(next *world, lock *os.File) *world { _ = lock.Close(); return next },
		"killed with the next": func(next *world, lock *os.File) *world { _ = lock.Close(); return next.successor() },
		"paused":               func(next *world, _ *os.File) *world { next.pass(timeout + 2*tickEvery); return next },
	} {
		t.Run(name, func(t *testing.T) {
			w := interrupt(overlap(t, newWorld(t, "")))
			w.expect(w.connect("add b 7\nadd b 8\n"), "-"+errSuspect, "+OK")
			w.pass(resendsWithin + time.Second)
			w.expect(w.connect("add b 7\nget b\n"), "+OK", bulk("787"))
		})
	}
}

func TestTheSuspectsOfAProxyThatStopsPassToTheNext(t *testing.T) {
	killed := newWorld(t, "")
	killed.warm()
	w, _ := overlap(t, killed.successor())
	w.expect(w.connect("add b 0\nadd b 7\n"), "-"+errSuspect, "+OK")
}

func TestALongPipelineOfAProxyThatStopsInOrderDoesNotRunAgainAtTheNext(t *testing.T) {
	for _, overlaps := range []bool{true, false} {
		old := newWorld(t, "")
		long := old.slowPipeline()
		var w *world
		if overlaps {
			w, _ = overlap(t, old)
		} else {
			old.expect(old.connect("add b 7\n"), "+OK")
			long.sever()
			old.stopInOrder()
			w = newWorld(t, "", func(w *world) { w.stores, w.dir = old.stores, old.dir })
		}
		ran := strings.Count(w.stores[0].values["b"], ",")
		w.connect(pyName + "add b 1,\n" + longRest)
		w.expect(w.connect("add b 7\n"), "+OK")
		w.pass(2 * stopQuiet)
		w.expectOnce(ran)
	}
}
