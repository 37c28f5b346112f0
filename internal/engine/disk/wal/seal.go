package wal

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/kernel"
)

// A backup that is written over a receipt leaves that file's birth as it was. So a receipt has a seal beside it: a file that is made
// anew whenever the receipt is flushed, or by renewSeal, and holds only its own birth, in a record.Receipt's form. An older seal that is written
// over it names another birth. A seal that is missing or garbled, as a power cut may leave it, shows nothing.

// foreignBirth is that of no file.
const foreignBirth = 1

func (r *Receipt) sealName() string { return r.file.Name() + ".seal" }

// hasBrokenSeal reports whether the seal is known to have been written to another file.
func (r *Receipt) hasBrokenSeal() (bool, error) {
	f, err := os.Open(r.sealName())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	content, err := record.ReadFile(os.DirFS(filepath.Dir(f.Name())), filepath.Base(f.Name()))
	return isOfOtherFile(record.ReadReceipt(content), kernel.Birth(f)), errors.Join(err, f.Close())
}

// reseal removes the seal, and makes a new one if it can. A full disk must not stop a host that has room in its log.
func (r *Receipt) reseal() error {
	if err := os.Remove(r.sealName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f, err := os.OpenFile(r.sealName(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		page := make([]byte, pageSize)
		record.Receipt{Birth: kernel.Birth(f)}.Store(page)
		_, _ = f.Write(page)
		_ = f.Close()
	}
	return nil
}

func (r *Receipt) resealDurably() error {
	return errors.Join(r.reseal(), syncPath(filepath.Dir(r.file.Name())))
}

// renewSeal starts to make the seal anew after a flush, for nodes that could not tell an old copy by themselves.
func (l *Log) renewSeal() {
	if r := l.Receipt; r != nil && r.isAheadOfSeal && l.Needs.Latest && !l.receipting.running {
		r.isAheadOfSeal = false
		l.start(&l.receipting, r.resealDurably)
	}
}
