package record

import (
	"bytes"
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"
)

// badSector is a folder whose files' second page cannot be read.
type badSector struct{ fstest.MapFS }

type badFile struct{ randomAccess }

func (d badSector) Open(name string) (fs.File, error) {
	f, err := d.MapFS.Open(name)
	return badFile{f.(randomAccess)}, err
}

func (f badFile) ReadAt(p []byte, at int64) (int, error) {
	if at >= 2*pageSize || at+int64(len(p)) <= pageSize {
		return f.randomAccess.ReadAt(p, at)
	}
	n, _ := f.randomAccess.ReadAt(p[:max(0, pageSize-at)], at)
	return n, &fs.PathError{Op: "read", Err: syscall.EIO}
}

func TestABadSectorCostsOnlyItsPage(t *testing.T) {
	want := bytes.Repeat([]byte{1}, 3*pageSize+5)
	got, err := ReadFile(badSector{fstest.MapFS{"f": {Data: bytes.Clone(want)}}}, "f")
	copy(want[pageSize:], bytes.Repeat([]byte{0xff}, pageSize))
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("it reads %d bytes, of which %d are whole, with the error %v", len(got), bytes.Count(got, []byte{1}), err)
	}
}
