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
// anew whenever the receipt is flushed, or by sealFlush, and holds only its own birth, in a record.Receipt's form. An older seal that is written
// over it names another birth. A seal that is missing or garbled shows nothing, and nor does a copy of it. So it is flushed before it gets its name.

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

// reseal replaces the seal in one step, so that no copy finds none. It removes the seal if there is no room for another,
// since a full disk must not stop a host that has room in its log. Any thread may call it.
func (r *Receipt) reseal() error {
	r.sealing.Lock()
	defer r.sealing.Unlock()
	draft := r.sealName() + ".draft"
	if os.RemoveAll(draft) == nil && writeSeal(draft) == nil {
		return os.Rename(draft, r.sealName())
	}
	return errors.Join(os.RemoveAll(draft), os.RemoveAll(r.sealName()))
}

func writeSeal(name string) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	page := make([]byte, pageSize)
	record.Receipt{Birth: kernel.Birth(f)}.Store(page)
	_, err = f.Write(page)
	return errors.Join(err, f.Sync(), f.Close())
}

func (r *Receipt) resealDurably() error {
	return errors.Join(r.reseal(), syncPath(filepath.Dir(r.file.Name())))
}

// sealFlush ends a flush, on any thread. No copy from before it then has the seal.
func (l *Log) sealFlush() error {
	if l.Receipt == nil || !l.planned.reseals {
		return nil
	}
	return l.Receipt.resealDurably()
}
