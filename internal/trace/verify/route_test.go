package verify_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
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
