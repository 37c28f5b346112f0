package wal_test

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/runtime/schema"
)

// rebooted opens the log in a folder with a new witness, flushes some blocks, and leaves it without a checkpoint.
func rebooted(t *testing.T, folder string, needs wal.Need, blocks ...[]byte) error {
	return restarted(t, folder, filepath.Join(t.TempDir(), "witness"), needs, blocks...)
}

// restarted does the same with a given witness.
func restarted(t *testing.T, folder, witness string, needs wal.Need, blocks ...[]byte) error {
	return during(t, folder, witness, needs, func(l *wal.Log) (err error) {
		for _, events := range blocks {
			l.Begin(0)
			l.Add(0, events)
			err = errors.Join(err, l.End(), l.Flush())
		}
		return err
	})
}

// during opens a log, uses it and closes it.
func during(t *testing.T, folder, witness string, needs wal.Need, use func(*wal.Log) error) error {
	return duringWith(t, []record.NodeID{{}}, folder, witness, needs, use)
}

// duringWith is during for a host with these nodes.
func duringWith(t *testing.T, nodes []record.NodeID, folder, witness string, needs wal.Need, use func(*wal.Log) error) error {
	disk, err := wal.OpenDir(folder, witness)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = disk.Close() }()
	receipt, err := wal.OpenReceipt("receipt")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = receipt.Close() }()
	l, _, err := wal.Open(wal.Config{
		Disk: disk, Receipt: receipt, Needs: needs, Schema: &schema.Schema{}, Identity: record.Identity{Log: rand.Uint64(), Nodes: nodes},
		Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: rand.Uint64,
	}, new(restored))
	if err != nil {
		return err
	}
	return errors.Join(use(l), l.Close())
}

func TestTheReceiptShowsAnOldDiskAfterAReboot(t *testing.T) {
	t.Chdir(t.TempDir())
	latest := wal.Need{Latest: true}
	short, long := []byte("a"), make([]byte, 10000)
	expect := func(what string, err, want error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Fatalf("%s gave %v", what, err)
		}
	}
	expect("another log", rebooted(t, "other", latest, long, long, long), nil)
	expect("the founding", rebooted(t, "data", latest, short), nil)
	expect("copying", os.CopyFS("old", os.DirFS("data")), nil)
	expect("a restart", rebooted(t, "data", latest, long), nil)
	for range 2 {
		expect("an old copy", rebooted(t, "old", latest), wal.ErrLostData)
	}
	expect("a longer log of before", rebooted(t, "other", latest), wal.ErrLostData)
	expect("the latest", rebooted(t, "data", latest, short), nil)

	expect("accepting the loss", rebooted(t, "old", wal.Need{}, short), nil)
	expect("the accepted copy", rebooted(t, "old", latest, short), nil)
	expect("the longer history that was given up", rebooted(t, "data", latest), wal.ErrLostData)
}

// nextBoot starts a log again, and gives what its header says of that.
func nextBoot(t *testing.T, folder string) *record.Boot {
	if err := rebooted(t, folder, wal.Need{}); err != nil {
		t.Fatal(err)
	}
	return lastBoot(t, folder)
}

func lastBoot(t *testing.T, folder string) *record.Boot {
	found, err := record.List(os.DirFS(folder))
	if err != nil {
		t.Fatal(err)
	}
	return found.Segments[len(found.Segments)-1].Boot
}

// withoutReceipt writes a log and leaves the receipt as it was, as release 262fd4c does.
func withoutReceipt(t *testing.T, folder string) error {
	return errors.Join(os.Link("receipt", "kept"), os.Remove("receipt"), rebooted(t, folder, wal.Need{}, []byte("a")), os.Rename("kept", "receipt"))
}

func TestADiskFromBeforeReceiptsIsRefuted(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile("receipt", nil, 0o600), withoutReceipt(t, "first"), rebooted(t, "second", wal.Need{}, []byte("b"))); err != nil {
		t.Fatal(err)
	}
	if !nextBoot(t, "first").Refuted {
		t.Error("a disk that had been replaced came back, and passed for the latest")
	}
}

// Only a checker can tell this from a disk that has come back, so the boot says what it needs for that.
func TestABootNamesTheLogOfAReceiptThatIsNotItsOwn(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(rebooted(t, "first", wal.Need{}, []byte("b")), withoutReceipt(t, "second")); err != nil {
		t.Fatal(err)
	}
	first, err := record.List(os.DirFS("first"))
	if err != nil {
		t.Fatal(err)
	}
	if boot := nextBoot(t, "second"); !boot.Refuted || boot.OtherLog != first.Segments[0].Log {
		t.Errorf("%+v", boot)
	}
}

// A checker may disregard the receipt of a log that a boot names, and would then disregard the other proof too.
func TestABootNamesNoLogIfMoreThanTheReceiptRefutesIt(t *testing.T) {
	for proof, arrange := range map[string]func() error{
		"a witness": func() error {
			return errors.Join(os.CopyFS("later", os.DirFS("data")), restarted(t, "later", "witness", wal.Need{}, []byte("b")))
		},
		"a checkpoint": func() error {
			return os.WriteFile(filepath.Join("data", record.CheckpointFile{Position: 1 << 20}.Name()), nil, 0o600)
		},
	} {
		t.Chdir(t.TempDir())
		err := errors.Join(rebooted(t, "data", wal.Need{}, []byte("a")), arrange(), rebooted(t, "other", wal.Need{}, []byte("c")))
		if err := errors.Join(err, restarted(t, "data", "witness", wal.Need{})); err != nil {
			t.Fatal(err)
		}
		if boot := lastBoot(t, "data"); !boot.Refuted || boot.OtherLog != 0 {
			t.Errorf("with %s beyond the log's end: %+v", proof, boot)
		}
	}
}

// copyReceipt puts a copy in the receipt's place.
func copyReceipt() error {
	time.Sleep(20 * time.Millisecond) // a file's birth is coarse
	content, err := os.ReadFile("receipt")
	return errors.Join(err, os.Remove("receipt"), os.WriteFile("receipt", content, 0o600))
}

func TestABootSaysThatItsWholeFolderIsACopy(t *testing.T) {
	t.Chdir(t.TempDir())
	latest := wal.Need{Latest: true}
	expect := func(what string, want bool, errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil || lastBoot(t, "data").Copied != want {
			t.Fatalf("after %s: %+v, %v", what, lastBoot(t, "data"), err)
		}
	}
	event := []byte("a")
	expect("a reboot", false, rebooted(t, "data", latest, event), restarted(t, "data", "witness", latest, event))
	expect("a copy with a witness", false, copyReceipt(), restarted(t, "data", "witness", latest, event))
	expect("a reboot of that", false, rebooted(t, "data", latest, event))
	if err := errors.Join(copyReceipt(), rebooted(t, "data", latest, event)); !errors.Is(err, wal.ErrLostData) {
		t.Fatalf("a copy gave %v", err)
	}
	expect("a copy without one", true, rebooted(t, "data", wal.Need{}))
	expect("a start that flushed nothing", true, rebooted(t, "data", wal.Need{}, event))
	expect("a reboot of that", false, rebooted(t, "data", latest, event))
	expect("a move without the receipt", false, os.Remove("receipt"), rebooted(t, "data", latest, event))
}

// backUp reads every file of the current folder, and gives a function that writes them back in place, and deletes the others.
func backUp(t *testing.T) (restore func()) {
	files := func() map[string][]byte {
		found := map[string][]byte{}
		if err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				found[name], err = os.ReadFile(name)
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
		return found
	}
	saved := files()
	time.Sleep(20 * time.Millisecond) // a file's birth is coarse
	return func() {
		var err error
		for name := range files() {
			if _, stays := saved[name]; !stays {
				err = errors.Join(err, os.Remove(name))
			}
		}
		for name, content := range saved {
			err = errors.Join(err, os.WriteFile(name, content, 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestABackupThatIsWrittenOverItsFolderIsACopy(t *testing.T) {
	latest := wal.Need{Latest: true, Alone: true}
	flush := func(l *wal.Log) error {
		l.Begin(0)
		l.Add(0, []byte("a"))
		return errors.Join(l.End(), l.Flush())
	}
	for when, lose := range map[string]func() error{
		"before a start": func() error {
			err := rebooted(t, "data", latest, []byte("a"))
			defer backUp(t)()
			return errors.Join(err, rebooted(t, "data", latest, []byte("b")))
		},
		"before a stop": func() error {
			var restore func()
			defer func() { restore() }()
			return during(t, "data", filepath.Join(t.TempDir(), "witness"), latest, func(l *wal.Log) error {
				restore = backUp(t)
				return flush(l)
			})
		},
		"just before a kill": func() error {
			var restore func()
			home, err := os.Getwd()
			defer func() {
				t.Chdir(home)
				restore()
			}()
			return errors.Join(err, during(t, filepath.Join(home, "data"), filepath.Join(t.TempDir(), "witness"), latest, func(l *wal.Log) error {
				l.Tick(time.Minute)
				_, err := l.Wait()
				restore = backUp(t)
				err = errors.Join(err, flush(l))
				t.Chdir(t.TempDir()) // so that Close makes no file beside the receipt
				return err
			}))
		},
	} {
		t.Chdir(t.TempDir())
		if err := lose(); err != nil {
			t.Errorf("%s: %v", when, err)
		} else if err := rebooted(t, "data", latest); !errors.Is(err, wal.ErrLostData) {
			t.Errorf("a backup from %s gave %v", when, err)
		} else if !nextBoot(t, "data").Copied {
			t.Errorf("a backup from %s is not called a copy", when)
		} else if err := errors.Join(rebooted(t, "data", wal.Need{}, []byte("c")), rebooted(t, "data", latest)); err != nil {
			t.Errorf("once a backup from %s was accepted: %v", when, err)
		}
	}
}

func TestAReceiptOfVersion1HasNoBirth(t *testing.T) {
	page := make([]byte, 4096)
	want := record.Receipt{Log: 1, Place: record.Place{Position: 2, Sum: 3}, Clock: 4}
	record.Receipt{Log: want.Log, Place: want.Place, Clock: want.Clock, Birth: 5}.Store(page)
	clear(page[40:])
	if got := record.ReadReceipt(page); got == nil || *got != want {
		t.Errorf("%+v", got)
	}
}

func TestAGarbledPageLeavesTheReceipt(t *testing.T) {
	for page := range record.ReceiptPages {
		t.Chdir(t.TempDir())
		err := errors.Join(rebooted(t, "data", wal.Need{}, []byte("first")), os.CopyFS("old", os.DirFS("data")))
		err = errors.Join(err, rebooted(t, "data", wal.Need{}, []byte("a")), rebooted(t, "data", wal.Need{}, []byte("b")))
		file, readErr := os.ReadFile("receipt")
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		copy(file[page*4096:], bytes.Repeat([]byte{0x55}, 4096))
		err = errors.Join(os.WriteFile("receipt", file, 0o600), rebooted(t, "old", wal.Need{Latest: true}))
		if !errors.Is(err, wal.ErrLostData) {
			t.Errorf("without page %d, an old copy gave %v", page, err)
		}
	}
}

func TestNoBlockIsWrittenThatCannotBeRead(t *testing.T) {
	t.Chdir(t.TempDir())
	if rebooted(t, "data", wal.Need{}, make([]byte, record.MaxBlock)) == nil {
		t.Error("it was flushed")
	}
}

func TestTheClockDoesNotGoBackAtAHole(t *testing.T) {
	t.Chdir(t.TempDir())
	const last = 5000
	nodes := []record.NodeID{{}, {Group: 1}} // recovery steps over damage only beside a second node
	err := duringWith(t, nodes, "data", "witness", wal.Need{}, func(l *wal.Log) (err error) {
		for i, events := range []string{"first", "rotten", "third", "fourth", "fifth"} {
			l.Begin(uint64(i+1) * last / 5)
			l.Add(0, []byte(events))
			err = errors.Join(err, l.End(), l.Flush())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	files, err := filepath.Glob("data/*")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err = errors.Join(err, os.WriteFile(file, bytes.ReplaceAll(content, []byte("rotten"), []byte("Rotten")), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	err = duringWith(t, nodes, "data", "another-witness", wal.Need{}, func(l *wal.Log) error {
		if l.Clock() != last {
			t.Errorf("the log goes on from the clock %d, and had come to %d", l.Clock(), last)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
