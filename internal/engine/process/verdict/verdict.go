// Package verdict carries what the checkers have found to the machines whose runs they check.
//
// A cluster's groups are divided into shares, and one machine checks each share. About once a second it sends
// a Report to the machines that run those groups, and to those that would take its place. Each keeps the last in
// its cluster folder. So the verdict so far, and the place from which to go on, survive the loss of any minority.
package verdict

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
)

// The results. None says that nothing has been judged yet.
const (
	None = "none"
	Pass = "pass"
	Gaps = "gaps"
	Fail = "fail"
)

// Stale is the age at which a report no longer shows that its checker is alive.
const Stale = 3 * time.Second

// Report is the verdict so far on one share.
type Report struct {
	Share   int       `json:"share"`
	Machine string    `json:"machine"` // that checks it
	Rank    int       `json:"rank"`    // of that machine, among the share's Checkers
	Sent    time.Time `json:"sent"`
	// Problem says why the checker is making no progress, if it knows.
	Problem string `json:"problem,omitempty"`
	// Acknowledged counts the failures that an operator has had the check go past. Skips says that it has yet to pass the last.
	Acknowledged int  `json:"acknowledged,omitempty"`
	Skips        bool `json:"skips,omitempty"`
	// AcknowledgedAt is the clock of the last of them.
	AcknowledgedAt uint64 `json:"acknowledged_at,omitempty"`
	Findings
	// Pending says that the checker is giving a silent host time to close a gap. That ends by itself.
	Pending bool `json:"pending,omitempty"`
	// Copied has, by host, the place up to which the checker's copy goes on unbroken from its pin.
	Copied map[int]Pin `json:"copied,omitempty"`
	// Holes lists the hosts that have deleted what comes after that. Whoever asks for the verdict finds them.
	Holes []int `json:"-"`
	// Marks is the checker's file of progress, from which another can go on.
	Marks json.RawMessage `json:"marks,omitempty"`
}

// Findings is what a check has found so far.
type Findings struct {
	Result string `json:"result"`
	// Until is the reading of the logs' clock up to which the run has been judged. That clock follows the fastest
	// that any host has had, so it is Ahead of the checker's time of day.
	Until     time.Time     `json:"until"`
	Ahead     time.Duration `json:"ahead,omitempty"`
	Events    int64         `json:"events"`
	Gaps      int           `json:"gaps"`
	LostTails int           `json:"lost_tails"`
	// Unconfirmed is how many of those rest only on a host's silence. They go if it returns with its log.
	Unconfirmed int `json:"lost_tails_unconfirmed,omitempty"`
	// Sampled lists the invariants that were not judged at every step.
	Sampled []string `json:"invariants_sampled,omitempty"`
	// FirstBad names the bad event in one line, and Evidence is the folder on Machine that has the rest.
	FirstBad string `json:"first_bad,omitempty"`
	Evidence string `json:"evidence,omitempty"`
	// RecallsLetters is set with a failure by every check that reads back which letters were sent. That of 0.5.0 did not.
	RecallsLetters bool `json:"recalls_letters,omitempty"`
	// Held has an earlier place than its pin for some hosts, to which the check would go back for a silent host's steps.
	Held map[int]Pin `json:"held,omitempty"`
	// UnreadAfter has the hosts without which the check went on to Until, and the clock up to which it has read each.
	UnreadAfter map[int]uint64 `json:"unread_after,omitempty"`
	// Pins has, by host, the place from which the check would start again.
	Pins map[int]Pin `json:"pins,omitempty"`
	// Detail is the result as `instep verify --json` gives it.
	Detail json.RawMessage `json:"detail,omitempty"`
}

// Behind is how much of the run has not been judged at a time of day.
func (f *Findings) Behind(now time.Time) time.Duration { return now.Add(f.Ahead).Sub(f.Until) }

// Pin is a place in a host's recording, up to which that has been checked.
type Pin struct {
	Branch   uint64 `json:"branch"` // as record.Header.BranchID gives it
	Position int64  `json:"position"`
}

// Trails reports whether one of some pins is before another check's in the same branch. Two checks may have come to
// the same clock, each without the hosts that it could not reach.
func Trails(pins, others map[int]Pin) bool {
	for host, pin := range pins {
		if other := others[host]; other.Branch == pin.Branch && other.Position > pin.Position {
			return true
		}
	}
	return false
}

// Supersedes reports whether a check should go on from r, rather than from other, which may be nil.
func (r *Report) Supersedes(other *Report) bool {
	switch {
	case other == nil:
		return true
	case r.Acknowledged != other.Acknowledged:
		return r.Acknowledged > other.Acknowledged
	case (r.Result == Fail) != (other.Result == Fail):
		return r.Result == Fail
	}
	return r.Until.After(other.Until) || r.Until.Equal(other.Until) && r.Sent.After(other.Sent)
}

// Dir is the folder of a machine's reports.
func Dir(c *deploy.Cluster) string { return filepath.Join(c.Dir, "verdicts") }

func fileOf(c *deploy.Cluster, share int) string {
	return filepath.Join(Dir(c), fmt.Sprintf("share-%d.json", share))
}

// Load gives this machine's report on a share and its age, or nil. A power cut may have left the file empty.
func Load(c *deploy.Cluster, share int) (_ *Report, age time.Duration) {
	info, err := os.Stat(fileOf(c, share))
	if err != nil {
		return nil, 0
	}
	text, _ := os.ReadFile(fileOf(c, share))
	r := parse(share, text)
	if r == nil {
		return nil, 0
	}
	return r, time.Since(info.ModTime())
}

// LoadAll gives all of this machine's reports.
func LoadAll(c *deploy.Cluster) (reports []*Report) {
	entries, _ := os.ReadDir(Dir(c)) // without the folder there is none
	for _, e := range entries {
		var share int
		if _, err := fmt.Sscanf(e.Name(), "share-%d.json", &share); err != nil {
			continue
		} else if r, _ := Load(c, share); r != nil {
			reports = append(reports, r)
		}
	}
	return reports
}

// replaces reports whether a machine takes r in place of the report that it has had for some time.
// While two machines check a share, the first in rank counts, once it has caught up with the other.
func (r *Report) replaces(old *Report, age time.Duration) bool {
	switch {
	case r.Acknowledged != old.Acknowledged:
		return r.Acknowledged > old.Acknowledged
	case r.Result == Fail || old.Result == Fail:
		return r.Result == Fail
	case r.Rank == old.Rank || age >= Stale:
		return true
	case r.Rank < old.Rank:
		return !r.Until.Before(old.Until) && !Trails(r.Pins, old.Pins) // hosts may have deleted by the old one
	}
	return r.Until.Sub(old.Until) > 2*Stale
}

// storing keeps all goroutines of a process but one from waiting for the folder's lock, which takes a thread each.
var storing sync.Mutex

// lock lets one writer at a time compare and replace a report. The checker, the hosts and `acknowledge` all write them.
func lock(c *deploy.Cluster) (*os.File, error) {
	if err := os.Mkdir(Dir(c), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	dir, err := os.Open(Dir(c))
	if err != nil {
		return nil, err
	}
	if err := kernel.AwaitFolder(dir); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return dir, nil
}

// Store keeps a report on this machine, unless that has a better one.
func Store(c *deploy.Cluster, r *Report) error {
	_, err := Offer(c, r)
	return err
}

// Offer is Store, and reports whether the report was kept.
func Offer(c *deploy.Cluster, r *Report) (kept bool, err error) {
	storing.Lock()
	defer storing.Unlock()
	if r.Share < 0 || r.Share >= c.Groups {
		return false, fmt.Errorf("the cluster has no share %d", r.Share)
	}
	dir, err := lock(c)
	if err != nil {
		return false, err
	}
	defer func() { _ = kernel.Release(dir) }() // nothing was written through it
	old, age := Load(c, r.Share)
	if old != nil && !r.replaces(old, age) {
		return false, nil
	}
	return true, write(c, r)
}

// write puts a report in the place of the last. A failure and its acknowledgement outlast a power cut.
func write(c *deploy.Cluster, r *Report) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	lastParsed.Store(r.Share, parsedReport{text, *r.clone()})
	if r.Result == Fail || r.Skips {
		return deploy.WriteFile(fileOf(c, r.Share), text, 0o600)
	}
	// Any other report can be made again from the marks, so it is not worth a flush each second.
	temporary := filepath.Join(Dir(c), fmt.Sprint(".arriving-", os.Getpid()))
	return errors.Join(os.WriteFile(temporary, text, 0o600), os.Rename(temporary, fileOf(c, r.Share)))
}

// Needed gives, by host, the place from which keepers hold their copies of its log.
func (f *Findings) Needed() map[int]Pin {
	needed := map[int]Pin{}
	maps.Copy(needed, f.Pins)
	maps.Copy(needed, f.Held)
	return needed
}
