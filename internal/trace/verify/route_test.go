package verify_test

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

// deleteBefore deletes the segments of each host's log that end before a position.
func (r *recorded) deleteBefore(position int64) {
	for host := range r.Hosts {
		segments := must(record.List(os.DirFS(r.DataDir(host)))).Segments
		for i, s := range segments[1:] {
			if s.Start.Position < position {
				check(os.Remove(filepath.Join(r.DataDir(host), record.SegmentName(segments[i].Number))))
			}
		}
	}
}

// forks adds a copy of each host's log up to its last boot, as a stand-in keeps it.
func (k *keeper) forks(r *recorded) {
	for host := range r.Hosts {
		segments := must(record.List(os.DirFS(r.DataDir(host)))).Segments
		present := segments[len(segments)-1].BranchID()
		boot := segments[slices.IndexFunc(segments, func(s record.Segment) bool { return s.BranchID() == present })]
		fork := k.add(r, host, boot.Clock-1, mirror.Sealed)
		for _, name := range fork.files("*.checkpoint") {
			check(os.Remove(name))
		}
	}
}

// The replay begins in the hosts' own logs, long after their last boots, and the hosts then delete what it is reading.
func TestAReplayThatLosesItsPlaceDoesNotGoBackToOldForks(t *testing.T) {
	t.Parallel()
	for name, answersLate := range map[string]bool{"passed over": false, "on a machine that answers late": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := simulate(t, "rebooted-long")
			checker, standIn := newKeeper(t), newKeeper(t)
			for host := range r.Hosts {
				checker.add(r, host, r.clockAt(host, 0.6), mirror.Unavailable)
			}
			marked := r.clockAt(0, 0.59)
			inShortRounds := defaults // so that its progress shows
			inShortRounds.RoundBytes = 256 << 10
			r.followUntil(checker.alone(r), inShortRounds, func(sofar *verify.Result) bool { return sofar.Clock >= marked })
			standIn.forks(r)
			r.deleteBefore(1 << 20)
			k := keeperOf(r)
			want := r.run(k.beside(r), defaults)

			answer := sync.OnceFunc(func() {
				k.mu.Lock()
				defer k.mu.Unlock()
				for host, forks := range standIn.parts {
					k.parts[host] = append(forks, k.parts[host]...)
				}
			})
			if !answersLate {
				answer()
			}
			overtake := sync.OnceFunc(func() {
				answer()
				r.deleteBefore(math.MaxInt64)
			})
			got := r.run(k.beside(r), verify.Options{RoundBytes: 32 << 10, Progress: func(events, _ int64) {
				if events > 0 {
					overtake()
				}
			}})
			if got.Result != verify.Pass || got.Events != want.Events {
				t.Errorf("got %v\nwant %v", got, want)
			}
		})
	}
}

// opened is a folder that tells a test before each opening of a file.
type opened struct {
	fs.FS
	before func(name string)
}

func (o opened) Open(name string) (fs.File, error) {
	o.before(name)
	return o.FS.Open(name)
}

// A copy of the first boot adds nothing while the host's own log reaches back to the marks, in the second.
// Each time, the host deletes all but the third boot one opening of a segment later.
func TestSegmentsMayGoAtAnyMomentBesideAnOldCopy(t *testing.T) {
	t.Parallel()
	marked := simulate(t, "long-boot")
	clock := marked.clockAt(1, 0.95)
	marked.markUpTo(clock, defaults)
	marks := must(os.ReadFile(feed.MarksFile(marked.Cluster)))
	folder := must(record.List(os.DirFS(marked.DataDir(1))))
	first := folder.Read(folder.Checkpoints[len(folder.Checkpoints)-2].Position - 1).First()
	last := folder.Read(math.MaxInt64).First()
	for name, edit := range map[string]func(*mirror.Status){
		"that knows no more":             func(*mirror.Status) {},
		"that has heard of a later boot": func(s *mirror.Status) { s.Heard, s.HeardBranch, s.WasLive = clock, last.BranchID(), false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for at, isReached := int64(1), true; isReached; at++ {
				r, k := simulate(t, "long-boot"), newKeeper(t)
				check(os.WriteFile(feed.MarksFile(r.Cluster), marks, 0o600))
				for _, name := range k.add(r, 1, folder.Segments[1].Clock-1, mirror.Unavailable).set(edit).files("*.checkpoint") {
					check(os.Remove(name))
				}
				deleteUpTo := func(s *record.Segment) {
					for number := range s.Number {
						check(os.RemoveAll(filepath.Join(r.DataDir(1), record.SegmentName(number))))
					}
				}
				deleteUpTo(first)
				recording := k.beside(r)
				var openings atomic.Int64
				recording.Hosts[1].Dir = opened{recording.Hosts[1].Dir, func(name string) {
					if number, ok := record.SegmentNumber(name); ok && number < last.Number && openings.Add(1) == at {
						deleteUpTo(last)
					}
				}}
				got := r.run(recording, verify.Options{RoundBytes: 32 << 10}) // so that a round follows each look
				isReached = openings.Load() >= at
				if got.Result != verify.Pass && (!isReached || got.Result == verify.Fail || got.CountGaps(verify.Deleted) < len(got.Gaps)) {
					t.Errorf("at opening %d: %v", at, got)
				}
			}
		})
	}
}
