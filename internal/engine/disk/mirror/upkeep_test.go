package mirror_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
)

// save writes a checkpoint of a size.
func (r *rig) save(size int) {
	r.flush()
	must(r.T, r.log.Save(0, record.Progress{}, func(w io.Writer) error {
		_, err := io.WriteString(w, strings.Repeat("s", size))
		return err
	}))
}

func (r *rig) markChecked() {
	must(r.T, wal.MarkChecked(r.cluster.DataDir(0), r.log.Stats().Position))
}

// awaitBase waits until one keeper's copy can be replayed by itself, from a checkpoint to the last event.
func (r *rig) awaitBase(keeper int) {
	r.Helper()
	r.awaitCopy(keeper)
	eventually(r.T, "the copy has a checkpoint, and the log after it", func() bool {
		names, _ := filepath.Glob(filepath.Join(mirror.Dir(r.cluster, keeper), "*"))
		folder, err := record.List(os.DirFS(names[0]))
		if err != nil || len(folder.Checkpoints) == 0 || folder.Segments[0].Start.Position >= folder.Checkpoints[0].Position {
			return false
		}
		got := readAll(os.DirFS(names[0]))
		return len(got) > 0 && got[len(got)-1] == r.written[len(r.written)-1]
	})
}

func TestACopyOfALargeStateCanBeReplayedByItself(t *testing.T) {
	r := newRig(t)
	r.room = 16 << 20
	r.boot()
	r.fill(10 << 20)
	r.save(3 << 20)
	r.fill(2 << 20)
	r.markChecked()
	r.startHosts(r.keepers[0])
	r.awaitBase(r.keepers[0])
}

func TestAStandInGetsAllThatAReplayNeeds(t *testing.T) {
	r := newRig(t)
	r.boot()
	r.fill(2 << 20)
	r.save(1000)
	r.fill(4 << 20)
	r.markChecked()
	r.startHosts(r.keepers[1])
	r.awaitBase(r.keepers[1])
}

func TestCopiesShrinkToASmallRetention(t *testing.T) {
	r := newRig(t)
	r.cluster.RetainMiB = 2
	r.startHosts(r.keepers[1])
	r.boot()
	r.fill(5 << 20)
	r.awaitCopy(r.keepers[1])
	r.startHosts(r.keepers[0])
	r.fill(5 << 20)
	r.save(1000)
	r.fill(1200 << 10)
	r.markChecked()
	r.awaitBase(r.keepers[0])
	eventually(t, "the copies are about as small as the log", func() bool { return r.keptBy(r.keepers[0])+r.keptBy(r.keepers[1]) < 3<<20 })
}

func TestAListedFileMayBeGone(t *testing.T) {
	r := newRig(t)
	r.startHosts(0)
	r.boot()
	r.fill(2 << 20)
	log := r.logs()[0]
	entries, err := fs.ReadDir(log, ".")
	must(t, err)
	must(t, os.Remove(filepath.Join(r.cluster.DataDir(0), entries[0].Name())))
	if _, err := fs.Stat(log, entries[0].Name()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted segment gives %v", err)
	}
}

func TestALostLogThatHasBeenCheckedMakesWayForTheNext(t *testing.T) {
	r := newRig(t)
	r.room = 12 << 20
	r.startHosts(r.keepers[0])
	r.boot()
	r.fill(8 << 20)
	r.awaitCopy(r.keepers[0])
	r.loseMachine()
	r.written = nil
	r.boot()
	r.fill(6 << 20)
	r.markChecked()
	eventually(t, "the copy has the whole new log", func() bool {
		logs := r.logs()
		return slices.Equal(readAll(logs[len(logs)-1]), r.written)
	})
}

// A checker that took the log to end there would report all the rest of it as a gap.
func TestALogStaysObscuredUntilItsKeeperHasBeenAskedAgain(t *testing.T) {
	r := newRig(t)
	r.startHosts(0, 1, 2, 3, 4)
	r.boot()
	logs, err := mirror.NewLogs(r.cluster, func(int) bool { return false })
	must(t, err)
	log := logs.Of(0)[0]
	folder, err := record.List(log)
	must(t, err)
	reader := folder.Read(0)
	defer reader.Close()
	r.write(10, 10)
	r.awaitCopy(r.keepers[0])
	r.stopHost(0)
	r.loseMachine()

	r.stopHost(r.keepers[0])
	got := read(reader, nil)
	r.startHosts(r.keepers[0])
	logs.Await(t.Context(), r.keepers)
	obscured := log.(interface{ Obscured() bool }).Obscured
	if len(got) > 0 || !obscured() {
		t.Fatalf("after %d events, nothing says that the keeper has more", len(got))
	}
	eventually(t, "the rest was read, and the log is known to end", func() bool {
		got = read(reader, got)
		return !obscured()
	})
	r.expect("the follower", got, r.written)
}
