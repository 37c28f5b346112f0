package wal

import (
	"errors"
	"fmt"
	"slices"

	"instep/internal/engine/disk/record"
	"instep/runtime/wire"
)

// Need is how much of their data a host's nodes must find, because they could not tell that it is gone.
type Need struct {
	// Data rules out an empty disk.
	Data bool
	// Latest rules out a disk that is known to have lost flushed steps: by damage, by the witness or by the receipt.
	// It also rules out a copy of the whole cluster folder, which may be old.
	Latest bool
	// Alone, with Latest, says that no other machine hears of its flushes. Each then leaves a trace that no copy can undo.
	Alone bool
	// Waived lets this one start go on without either. The next will need them again.
	Waived bool
}

// ErrLostData is the cause of Open's error for a disk that does not meet Config.Needs.
var ErrLostData = errors.New("the design would go on as if nothing were lost")

// Examine gives the error with which Open would refuse a disk for cfg.Needs. The log may be of any design, and stays as it is.
func Examine(cfg Config) error {
	return (&recovery{Log: &Log{Config: cfg}, target: stateless{}, skims: true}).read()
}

// stateless is nodes that keep nothing of what they are given.
type stateless struct{}

func (stateless) Reset()                                         {}
func (stateless) Restore(*record.Checkpoint, *wire.Reader) error { return nil }
func (stateless) Replay(int, string) error                       { return nil }

func (r *recovery) checkNeeds() error {
	switch loss := r.loss(); {
	case loss != nil && r.Accept != nil:
		return r.Accept(loss)
	case r.Needs.Waived:
		return nil
	default:
		return loss
	}
}

// loss says what the disk lacks of the Needs, or is nil.
func (r *recovery) loss() error {
	isEmpty := r.reader == nil || slices.ContainsFunc(r.rebuilt, func(n rebuilt) bool { return n.lost && !n.begun })
	looksDamaged := !r.vouched && (r.end == record.Damaged || r.end == record.Shortened)
	switch {
	case r.Needs.Data && isEmpty:
		return fmt.Errorf("a node's data is missing, and %w", ErrLostData)
	case !r.Needs.Latest || r.reader == nil:
		return nil
	case looksDamaged || r.isShort() || slices.ContainsFunc(r.rebuilt, func(n rebuilt) bool { return n.lost && n.begun }):
		return fmt.Errorf("the log is damaged, and %w", ErrLostData)
	case r.seen != nil && !r.vouched || r.isBehindReceipt():
		return fmt.Errorf("the data folder is older than the host's last run, and %w", ErrLostData)
	case r.isCopied():
		return fmt.Errorf("the cluster's folder is a copy, or has been overwritten by one; it may be old, and %w", ErrLostData)
	}
	return nil
}
