package wal

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/kernel"
)

// Receipt is the file of a record.Receipt, which shows an old copy of the data folder for what it is.
//
// It is written after each flush, before anything leaves that waited for that. It is itself flushed only once a
// measurePeriod, so after a power cut it may be that far behind, and never ahead. A nil Receipt keeps nothing.
type Receipt struct {
	file  *os.File
	birth uint64 // of the file
	page  []byte
	// Writes go to one page, and move on when a flush of the file begins. So one of the three is always at rest.
	current int
	isDirty bool
	written chan struct{}

	sealing sync.Mutex

	isDisowned bool
	elsewhere  *record.Receipt // stands in for a disowned receipt
}

// OpenReceipt opens a receipt, which it makes if there is none.
func OpenReceipt(path string) (*Receipt, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syncPath(filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &Receipt{file: f, birth: kernel.Birth(f), page: make([]byte, pageSize), written: make(chan struct{}, 1)}, nil
}

// Close closes the file.
func (r *Receipt) Close() error { return r.file.Close() }

// Written is ready if the file has been written since the last receive. It is for one goroutine, which may be any.
func (r *Receipt) Written() <-chan struct{} { return r.written }

// Disown says that the host may have run on beyond this folder. The next boot then takes it for a copy.
// A receipt that was kept elsewhere may show how far, or be nil.
func (r *Receipt) Disown(elsewhere *record.Receipt) {
	r.isDisowned = true
	r.elsewhere = elsewhere
}

// read gives nil if the receipt names no block.
func (r *Receipt) read() (*record.Receipt, error) {
	if r == nil {
		return nil, nil
	}
	content, err := record.ReadFile(os.DirFS(filepath.Dir(r.file.Name())), filepath.Base(r.file.Name()))
	isBroken, unread := r.hasBrokenSeal()
	if err := errors.Join(err, unread); err != nil {
		return nil, fmt.Errorf("the log's receipt: %w", err)
	}
	found := cmp.Or(r.elsewhere, record.ReadReceipt(content))
	if found != nil && found.Birth != 0 && isBroken { // a release that notes no birth renews no seal
		found.Birth = foreignBirth
	}
	return found, nil
}

// isCopyOf reports whether the file is disowned, or known not to be the one to which a receipt was written.
func (r *Receipt) isCopyOf(found *record.Receipt) bool {
	return r != nil && (r.isDisowned || isOfOtherFile(found, r.birth))
}

// IsCopy reports whether the file is known to be a copy, or to have been overwritten by one.
func (r *Receipt) IsCopy() (bool, error) {
	found, err := r.read()
	return r.isCopyOf(found), err
}

// Unbind keeps the receipt's block and drops its file's birth, so that a copy of the file counts as the file until Bind or a boot.
func (r *Receipt) Unbind() error {
	found, err := r.read()
	if found == nil {
		return err
	}
	r.birth, found.Birth = 0, 0
	return r.reset(*found)
}

// Bind gives an unbound receipt the birth of this file. One that names another file goes on doing so.
func (r *Receipt) Bind() error {
	found, err := r.read()
	if found == nil {
		return err
	}
	return r.reset(*found)
}

func isOfOtherFile(found *record.Receipt, birth uint64) bool {
	return found != nil && found.Birth != 0 && birth != 0 && found.Birth != birth
}

// reset puts a receipt on every page, durably, since the log may have gone back. It never writes all at once.
func (r *Receipt) reset(flushed record.Receipt) error {
	if r == nil {
		return nil
	}
	for r.current = range record.ReceiptPages {
		if err := r.write(flushed); err != nil {
			return err
		}
		if r.current > 0 {
			if err := r.file.Sync(); err != nil {
				return err
			}
		}
	}
	r.isDisowned = false
	r.elsewhere = nil
	// The receipt now shows what a broken seal did, and no power cut may bring that seal back.
	return r.resealDurably()
}

func (r *Receipt) write(flushed record.Receipt) error {
	if r == nil {
		return nil
	}
	flushed.Birth = cmp.Or(flushed.Birth, r.birth)
	flushed.Store(r.page)
	r.isDirty = true
	_, err := r.file.WriteAt(r.page, int64(r.current)*pageSize)
	select {
	case r.written <- struct{}{}:
	default:
	}
	return err
}

func (r *Receipt) sync() error {
	if r == nil {
		return nil
	}
	return errors.Join(r.file.Sync(), r.reseal())
}

// receipt names the end of the log.
func (l *Log) receipt() record.Receipt {
	return record.Receipt{Log: l.header.Log, Place: l.place, Clock: l.clock}
}

// flushReceipt starts to flush the receipt, if that has changed.
func (l *Log) flushReceipt() {
	r := l.Receipt
	if r == nil || !r.isDirty || l.receipting.running {
		return
	}
	r.isDirty = false
	r.current = (r.current + 1) % record.ReceiptPages
	l.start(&l.receipting, r.sync)
}
