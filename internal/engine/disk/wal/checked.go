package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// CheckedFile, in a data folder, holds in decimal the position up to which the log has been checked.
// It decides only what the host keeps and counts: no verdict rests on it.
const CheckedFile = "checked"

const (
	// DefaultRetain is the default of Options.Retain.
	DefaultRetain = 2 << 30
	// A log that waits to be checked is kept up to this many times Retain, and up to half the budget.
	// A checker that is further behind is better started afresh, than left to report on the distant past.
	uncheckedRetains = 16
	// A large state gets this many times its size instead: a snapshot and a checker's start are each about that size.
	uncheckedStates = 8
	// InFlight is how much checked log a new check reads again, for the messages that were on their way.
	InFlight = 1 << 20
)

// Checked reads a data folder's CheckedFile. Without it, nothing has been checked.
func Checked(dir fs.FS) int64 {
	text, _ := fs.ReadFile(dir, CheckedFile)
	position, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return position
}

// oldestAwaitsCheck reports whether the oldest of two or more segments is kept for the checker, although Retain would let it go.
func (l *Log) oldestAwaitsCheck() bool {
	var state int64
	for _, s := range l.nodes {
		state += s.size
	}
	bound := min(max(uncheckedRetains*l.Retain, uncheckedStates*state), l.space.budget/2)
	if !l.KeepUnchecked || l.place.Position-l.kept[0].start > bound {
		return false
	}
	return slices.ContainsFunc(l.nodes, func(s saved) bool {
		return !slices.ContainsFunc(s.positions, func(at int64) bool { return l.kept[1].start < at && at <= l.checked-InFlight })
	})
}

// neededByCheck is how much of the log a checker would read if it started now.
func (l *Log) neededByCheck() int64 {
	if !l.KeepUnchecked {
		return 0
	}
	base := l.place.Position
	for _, s := range l.nodes {
		from := l.kept[0].start
		for _, at := range s.positions {
			if at <= l.checked-InFlight {
				from = max(from, at)
			}
		}
		base = min(base, from)
	}
	return l.place.Position - base
}

// CopyPaced writes a large file durably. It flushes as it goes, so that a flush of a log never queues behind much of it.
func CopyPaced(f *os.File, content io.Reader) error {
	piece := pieces.Get().(*[pieceSize]byte)
	defer pieces.Put(piece)
	w := &pacedWriter{file: &osFile{File: f, fd: int(f.Fd())}, piece: piece[:0]}
	if _, err := io.Copy(w, content); err != nil {
		return err
	}
	return w.finish()
}

// InviteChecks gives a data folder a CheckedFile, if it has none.
// Only the host makes that file, so that a checker never adds to a folder that an operator is deleting.
func InviteChecks(dir string) error {
	f, err := os.OpenFile(filepath.Join(dir, CheckedFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

// MarkChecked writes a data folder's CheckedFile, which must exist. It is written in place and not flushed, since that is done for each host each second.
func MarkChecked(dir string, position int64) error {
	f, err := os.OpenFile(filepath.Join(dir, CheckedFile), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%-20d", position)
	return errors.Join(err, f.Close())
}
