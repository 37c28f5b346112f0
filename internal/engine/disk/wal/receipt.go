package wal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"instep/internal/engine/disk/record"
)

// Receipt is a file outside the data folder that names the last block that was flushed, in the format of a witness.
// It outlives the machine's boot, and so shows an old copy of the data folder for what it is.
//
// It is written after each flush, before anything leaves that waited for that. It is itself flushed only when
// the log is opened and closed, so after a power cut it may be behind, and never ahead. A nil Receipt keeps nothing.
type Receipt struct {
	file    *os.File
	content []byte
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
	return &Receipt{file: f, content: make([]byte, record.WitnessSize(0))}, nil
}

// Close closes the file.
func (r *Receipt) Close() error { return r.file.Close() }

// read gives nil if the receipt names no block.
func (r *Receipt) read() (*record.Witness, error) {
	if r == nil {
		return nil, nil
	}
	if _, err := r.file.ReadAt(r.content, 0); err == io.EOF {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("the log's receipt: %w", err)
	}
	return record.ReadWitness(r.content), nil
}

func (r *Receipt) write(log uint64, flushed record.Place) error {
	if r == nil {
		return nil
	}
	w := record.Witness{Log: log, Place: flushed}
	w.Store(r.content, 0)
	w.Store(r.content, 1)
	_, err := r.file.WriteAt(r.content, 0)
	return err
}

func (r *Receipt) sync() error {
	if r == nil {
		return nil
	}
	return r.file.Sync()
}
