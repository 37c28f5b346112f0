package freshness

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/engine/process/machine"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each write is torn twice, in many ways, before it succeeds.
func TestATornSpareKeepsTheNoteBefore(t *testing.T) {
	name, before := filepath.Join(t.TempDir(), "note"), ""
	restart := func() *spare {
		s, err := readSpare(name)
		if noError(t, err); string(s.note) != before {
			t.Fatalf("the note is %q, and should be %q", s.note, before)
		}
		return s
	}
	for _, note := range []string{"the first", "a second one", "third"} {
		for _, isTorn := range []bool{true, true, false} {
			s := restart()
			noError(t, s.reserve(20))
			noError(t, s.write([]byte(note)))
			whole, err := os.ReadFile(s.file(s.number))
			noError(t, err)
			for at := 0; isTorn && at < spareHeader+len(note); at += 3 {
				torn := slices.Clone(whole)
				torn[at] ^= 0x80
				noError(t, os.WriteFile(s.file(s.number), torn, 0o600))
				restart()
			}
		}
		before = note
	}
	restart()
}

func TestAnEarlierReleasesLivesGetRoomForAllThatAreKept(t *testing.T) {
	h := Host{machine.Machine{Cluster: groupOfFive(t)}, 0}
	noError(t, os.MkdirAll(filepath.Dir(h.onDisk(".met")), 0o700))
	noError(t, os.WriteFile(h.onDisk(".met"), []byte(`{"1":{"0first":true,"0second":false}}`), 0o600))
	l, err := h.Lives(slog.Default())
	if noError(t, err); !l.Ended(1)["0first"] {
		t.Fatalf("it has read %v", l.Ended(1))
	}
	ended, end := context.WithCancel(t.Context())
	end()
	l.KeepFlushed(ended)
	for peer := 1; peer < 5; peer++ {
		lives := map[string]bool{}
		for range 2 * keptLives {
			lives[drawLife()] = false
		}
		l.Learn(peer, lives)
	}
	for i := range uint64(2) {
		info, err := os.Stat(l.spare.file(i))
		if noError(t, err); info.Size() < int64(spareHeader+len(l.text())) {
			t.Errorf("%d bytes are reserved for a note of %d", info.Size(), len(l.text()))
		}
	}
}

// An earlier release reads only the plain file.
func TestLivesThatOnlyTheSpareHasAreFlushedAgain(t *testing.T) {
	const note = `{"1":{"0first":true,"0second":false}}`
	h := Host{machine.Machine{Cluster: groupOfFive(t)}, 0}
	s := &spare{name: h.onDisk(".met")}
	noError(t, errors.Join(os.MkdirAll(filepath.Dir(s.name), 0o700), s.reserve(4*roomPerPeer), s.write([]byte(note))))
	l, err := h.Lives(slog.Default())
	noError(t, err)
	ended, end := context.WithCancel(t.Context())
	end()
	l.KeepFlushed(ended)
	if plain, err := os.ReadFile(s.name); string(plain) != note {
		t.Errorf("the plain file has %q (%v)", plain, err)
	}
}

func TestLivesCountAsStoredOnlyOnceTheDiskHasThem(t *testing.T) {
	h := Host{machine.Machine{Cluster: groupOfFive(t)}, 0}
	run := filepath.Dir(h.onDisk(".met"))
	open := func() *Lives {
		l, err := h.Lives(slog.Default())
		noError(t, err)
		return l
	}
	first := open()
	first.Learn(1, map[string]bool{"0first": true, "0second": false})
	if first.flush() == nil || first.IsStored() { // there is no folder to write in
		t.Error("they count after a flush that failed")
	}
	restarted, woken := open(), false
	if noError(t, errors.Join(restarted.Begin(func() { woken = true }), os.Mkdir(run, 0o700))); restarted.IsStored() {
		t.Error("they count after a restart")
	} else if noError(t, restarted.flush()); !restarted.IsStored() || !woken {
		t.Error("outputs still wait after a flush")
	}
}
