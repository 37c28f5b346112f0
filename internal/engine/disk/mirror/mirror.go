// Package mirror takes each host's recording to the machine that checks it, and keeps it there until it has been checked.
//
// A machine's Keeper subscribes to each host of the shares that it keeps. The host's Source sends it excerpts of
// the log with that share's events: first from the log's files, and then from its loop, before any message that they
// caused. The host never waits. A stream that falls behind catches up from the files.
//
// The keeper stores a stream in a Part, which is a folder that package record reads like a data folder:
//
//	copies/share-2/7-00c0ffee00c0ffee    a part of host 7's recording, with the nodes of share 2
//
// A part goes on for as long as the host's log contains its end and stays on its branch. After a lost disk, an old
// disk, a power cut or a forced deletion, the keeper ends that part and begins another. It flushes a part only then.
//
// The checker gives each log a Pin. The host and the keeper keep what record.Base says that a check from there needs.
package mirror

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"unsafe"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

// copiesFolder is where a machine keeps its copies, in the cluster's folder.
const copiesFolder = "copies"

// Dir is the folder of this machine's copies.
func Dir(c *deploy.Cluster) string { return filepath.Join(c.Dir, copiesFolder) }

// Pin is the place in a host's recording from which its checker would start again.
type Pin = verdict.Pin

// branches has the position at which a log leaves each of its branches, by record.Header.BranchID.
type branches map[uint64]int64

// endless is where a log leaves the branch that it is on.
const endless = math.MaxInt64

func branchesOf(segments []record.Segment) branches {
	ends := branches{}
	for i := range segments {
		ends[segments[i].BranchID()] = endless
		if i+1 < len(segments) {
			ends[segments[i].BranchID()] = segments[i+1].Start.Position
		}
	}
	return ends
}

// position gives the last position of the log that a pin vouches for, which is 0 if the log lacks its branch.
func (b branches) position(pin Pin) int64 { return min(pin.Position, b[pin.Branch]) }

// ReleaseHere gives a pin to a host on this machine, for a check that reads its data folder in place of a keeper's.
func ReleaseHere(c *deploy.Cluster, host int, pin Pin) error {
	folder, err := record.List(os.DirFS(c.DataDir(host)))
	if err == nil {
		text := strconv.AppendInt(nil, branchesOf(folder.Segments).position(pin), 10)
		err = deploy.WriteFile(filepath.Join(c.DataDir(host), wal.CheckedFile), text, 0o600)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a host whose disk is gone has nothing to be told
	}
	return err
}

// frozen gives as a string bytes that do not change while that is in use.
func frozen(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
