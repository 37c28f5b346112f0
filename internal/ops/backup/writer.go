package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"instep/internal/engine/process/deploy"
)

// spool is frames in a file that has no name, so that a tool which is killed leaves nothing behind.
type spool struct {
	file      *os.File
	checksums []byte
	keys      int64
}

func newSpool(dir string) (*spool, error) {
	file, err := os.CreateTemp(dir, ".instep-part-")
	if err != nil {
		return nil, err
	}
	return &spool{file: file}, os.Remove(file.Name())
}

func (s *spool) write(frame []byte) error {
	s.checksums = append(s.checksums, checksumOf(frame)...)
	_, err := s.file.Write(frame)
	return err
}

// writer makes a backup file of whole parts. The file gets its name only when it is complete and on the disk.
type writer struct {
	name string
	time int64 // for the last frame
	// audits says that commit also fills in Flaws.
	audits bool
	mu     sync.Mutex
	spool
}

// partial ends the name of a file that is being written, and unfit that of one which may not replace an earlier one.
const (
	partial = ".partial"
	unfit   = ".unfit"
)

// ErrUnflushed says that a backup is complete and has its name, which it may lose if the machine fails.
var ErrUnflushed = errors.New("is written, but its folder could not be flushed")

// syncDir is replaced by tests.
var syncDir = deploy.SyncDir

func create(name string, h header) (*writer, error) {
	frame, err := jsonFrame(headerFrame, h)
	if err != nil {
		return nil, err
	}
	w := &writer{name: name}
	w.file, err = os.CreateTemp(filepath.Dir(name), filepath.Base(name)+".*"+partial)
	if err != nil {
		return nil, err
	}
	_, err = w.file.WriteString(magic)
	err = errors.Join(err, w.write(frame))
	if err != nil {
		w.discard()
		return nil, err
	}
	return w, nil
}

// add copies a part to the file. Any goroutine may call it.
func (w *writer) add(p *spool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checksums = append(w.checksums, p.checksums...)
	w.keys += p.keys
	if _, err := p.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, err := io.Copy(w.file, p.file)
	return err
}

// commit ends the file, checks it as a restore would, and gives it its name. It fills in the result's Keys, Bytes, Unfit and File.
func (w *writer) commit(ctx context.Context, m *meter, result *Result) error {
	frame, err := jsonFrame(endFrame, end{Keys: w.keys, Time: w.time, Chain: crc32.ChecksumIEEE(w.checksums)})
	err = errors.Join(err, w.write(frame), w.file.Sync())
	if err != nil {
		return err
	}
	written := &reader{file: w.file}
	refusal := written.check(ctx, m)
	if refusal == nil && w.audits {
		result.Flaws, err = written.audit(ctx)
	}
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	result.Bytes = written.size
	result.Keys = w.keys - written.expiries
	name := w.name
	if refusal != nil {
		if _, err := os.Lstat(name); !errors.Is(err, fs.ErrNotExist) {
			name += unfit
		}
		result.File = name
		result.Unfit = strings.ReplaceAll(refusal.Error(), w.file.Name(), name)
	}
	if err := os.Rename(w.file.Name(), name); err != nil {
		return err
	}
	if err := syncDir(filepath.Dir(name)); err != nil {
		return fmt.Errorf("%s %w: %w", name, ErrUnflushed, err)
	}
	return nil
}

// discard closes the file, and deletes it unless it was committed.
func (w *writer) discard() {
	_ = w.file.Close()
	_ = os.Remove(w.file.Name())
}
