package freshness

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"
)

// unreadable is a folder whose files have only bad sectors.
type unreadable struct{ fs.FS }

type unreadableFile struct{ fs.File }

func (d unreadable) Open(name string) (fs.File, error) {
	f, err := d.FS.Open(name)
	return unreadableFile{f}, err
}

func (unreadableFile) Read([]byte) (int, error)          { return 0, syscall.EIO }
func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestAFileThatCannotBeReadIsNoise(t *testing.T) {
	if content, err := readIfIn(unreadable{fstest.MapFS{"met": {Data: []byte("{}")}}}, "met"); err != nil || string(content) != "\xff\xff" {
		t.Errorf("it read %q: %v", content, err)
	}
}
