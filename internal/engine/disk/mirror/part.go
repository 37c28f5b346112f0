package mirror

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"instep/internal/engine/disk/record"
)

// State is the answer to a reader that has read all that a part holds.
type State string

// The states. Only Sealed and Dropped end a part.
const (
	// Live says that the host sends each block as it writes it.
	Live State = "live"
	// Behind says that the keeper has more to fetch, and will.
	Behind State = "behind"
	// Unavailable says that the host does not answer.
	Unavailable State = "unavailable"
	// Sealed says that the host has gone on from elsewhere, and that the other keepers have been asked for more.
	Sealed State = "sealed"
	// Dropped is like Sealed, for a part whose host had deleted what came next.
	Dropped State = "dropped"
)

// Ended reports whether a part in this state will get no more.
func (s State) Ended() bool { return s == Sealed || s == Dropped }

// Status is what a keeper says of a part.
type Status struct {
	State State `json:"state"`
	// End is the last block that the part had when this was written, and Branch that block's. A part that reads shorter is damaged.
	End    record.Cursor `json:"end"`
	Branch uint64        `json:"branch"`
	// Clock is at least End's. The part has each of the log's blocks up to this clock.
	Clock uint64 `json:"clock"`
	// Heard and HeardBranch are the clock and branch of the log's end when the host last granted a stream.
	// The log went that far, even if the part does not.
	Heard       uint64 `json:"heard,omitempty"`
	HeardBranch uint64 `json:"heard_branch,omitempty"`
	// HeardFlushed is that grant's Flushed. A power cut may take what lies beyond.
	HeardFlushed int64 `json:"heard_flushed,omitempty"`
	// Generation is that of the machine that the keeper took for the host's when it last began a stream. Earlier releases give none.
	Generation int `json:"generation,omitempty"`
	// WasLive says that the stream was live until the host's end of it broke, so that at most an instant is missing.
	WasLive bool `json:"was_live,omitempty"`
	// Lacking says that a check cannot start in the part yet, for want of checkpoints. One that is under way can go on.
	Lacking bool `json:"lacking,omitempty"`

	// Rank orders a host's parts, from 1. It is 0 until the keeper knows which parts come before this one.
	Rank int `json:"rank"`
	// Ending is the State that a part will have once the other keepers have been asked.
	Ending State `json:"ending,omitempty"`
}

// Part is an unbroken run of a host's log in one folder, with the checkpoints at which a check can start.
type Part struct {
	// Name is the folder's path in its machine's Files. It never changes.
	Name string
	Dir  fs.FS
}

const (
	// statusFile has the Status as JSON after its XXH3 in hexadecimal. It is written in place, and fills one sector.
	statusFile = "status"
	statusSize = 512
	sumDigits  = 16
)

func (s Status) encode() []byte {
	text, _ := json.Marshal(s) // its types cannot fail
	return fmt.Appendf(nil, "%016x%-*s", xxh3.Hash(text), statusSize-sumDigits, text)
}

// Status reads the part's status. The error wraps record.ErrDamaged if that is missing or damaged, and fs.ErrNotExist
// if the part has been deleted. A copy of release 0.3.0 is Unavailable and WasLive, with no End.
func (p Part) Status() (s Status, err error) {
	if p.isOld() {
		return Status{State: Unavailable, WasLive: true, Rank: -1}, nil
	}
	// A read may overlap a write, and then gives some of each.
	for range 3 {
		data, err := fs.ReadFile(p.Dir, statusFile)
		if errors.Is(err, fs.ErrNotExist) {
			_, err = fs.Stat(p.Dir, ".")
		}
		if err != nil {
			return s, err
		}
		if len(data) < sumDigits {
			continue
		}
		text := bytes.TrimSpace(data[sumDigits:])
		if sum, _ := strconv.ParseUint(string(data[:sumDigits]), 16, 64); sum == xxh3.Hash(text) {
			return s, json.Unmarshal(text, &s)
		}
	}
	return s, fmt.Errorf("%s: %w", path.Join(p.Name, statusFile), record.ErrDamaged)
}

// oldCopies matches the folders in which hosts of release 0.3.0 kept whole logs.
const oldCopies = "host-*"

// HasOldCopies reports whether a machine's Files have copies of release 0.3.0.
func HasOldCopies(files fs.FS) bool {
	found, _ := fs.Glob(files, path.Join(copiesFolder, oldCopies)) // the pattern is well formed
	return len(found) > 0
}

func (p Part) isOld() bool {
	isOld, _ := path.Match(path.Join(copiesFolder, oldCopies, "*"), p.Name) // the pattern is well formed
	return isOld
}

func shareFolder(share int) string { return "share-" + strconv.Itoa(share) }

// listParts lists a host's parts in one of a machine's folders of copies, in no order.
func listParts(files fs.FS, folder string, host int) (parts []Part, _ error) {
	entries, err := fs.ReadDir(files, folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), strconv.Itoa(host)+"-") {
			name := path.Join(folder, e.Name())
			parts = append(parts, Part{name, sub(files, name)})
		}
	}
	return parts, nil
}

// Parts lists the parts that a machine keeps of one host for a share, oldest first. Any whose status is damaged come
// first. The list leaves out a last part whose place is not known yet, and the part before that one is Behind.
func Parts(files fs.FS, share, host int) ([]Part, error) {
	return rankedParts(files, share, host, false)
}

// AllParts is Parts for a check that cannot wait for the keeper. It also has the copies of release 0.3.0,
// which come first, and the part whose place is not known, which comes last.
func AllParts(files fs.FS, share, host int) (all []Part, _ error) {
	entries, err := fs.ReadDir(files, copiesFolder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		if isOld, _ := path.Match(oldCopies, e.Name()); !isOld {
			continue
		}
		old, err := listParts(files, path.Join(copiesFolder, e.Name()), host)
		if err != nil {
			return nil, err
		}
		all = append(all, old...)
	}
	parts, err := rankedParts(files, share, host, true)
	return append(all, parts...), err
}

func rankedParts(files fs.FS, share, host int, withUnranked bool) ([]Part, error) {
	found, err := listParts(files, path.Join(copiesFolder, shareFolder(share)), host)
	if err != nil {
		return nil, err
	}
	var parts, unranked []Part
	ranks := map[string]int{}
	for _, p := range found {
		status, err := p.Status()
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil && !errors.Is(err, record.ErrDamaged):
			return nil, err
		case err == nil && status.Rank == 0 && status.Ending != "":
			unranked = slices.Insert(unranked, 0, p)
		case err == nil && status.Rank == 0:
			unranked = append(unranked, p)
		default:
			parts = append(parts, p)
			ranks[p.Name] = status.Rank
		}
	}
	slices.SortStableFunc(parts, func(a, b Part) int { return cmp.Compare(ranks[a.Name], ranks[b.Name]) })
	if withUnranked {
		parts = append(parts, unranked...)
	}
	return parts, nil
}
