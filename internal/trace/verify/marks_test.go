package verify_test

import (
	"context"
	"crypto/rand"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/trace/verify"
)

var following = verify.Options{Follow: true}

// trim deletes a host's segments before the one that has its last checkpoint but one.
func (r *recorded) trim(host int) {
	folder := must(record.List(os.DirFS(r.DataDir(host))))
	keep := folder.Checkpoints[max(len(folder.Checkpoints)-2, 0)].Position
	for i, s := range folder.Segments[1:] {
		if s.Start.Position < keep {
			check(os.Remove(filepath.Join(r.DataDir(host), record.SegmentName(folder.Segments[i].Number))))
		}
	}
}

// become gives the hosts the disks and witnesses of another run, and keeps what the checker wrote.
func (r *recorded) become(other *recorded) {
	for id := range r.Hosts {
		mark := filepath.Join(r.DataDir(id), wal.CheckedFile)
		text := must(os.ReadFile(mark))
		replace(r.DataDir(id), other.DataDir(id))
		check(os.WriteFile(mark, text, 0o600))
		check(os.WriteFile(r.witness(id), must(os.ReadFile(other.witness(id))), 0o600))
	}
}

func TestDeletedSegmentsPassOnlyIfTheyWereChecked(t *testing.T) {
	t.Parallel()
	checkers(t, "restarts", func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result) {
		whole := expect(following, verify.Pass)
		r.trim(1)
		if result := expect(defaults, verify.Pass); result.CheckedBefore == 0 || result.CheckedBefore+result.Events != whole.Events {
			r.t.Errorf("got %v\nafter %v", result, whole)
		}
		expect(verify.Options{Foreign: true}, verify.Gaps)
	})
}

func TestFollowResumesNearItsMark(t *testing.T) {
	t.Parallel()
	checkers(t, "trimmed", func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result) {
		whole := expect(following, verify.Gaps)
		if again := expect(following, verify.Gaps); again.Events >= whole.Events || !slices.Equal(again.Gaps, whole.Gaps) {
			r.t.Errorf("got %v\nafter %v", again, whole)
		}
	})
}

// deleting is a data folder whose host deletes the first segment just after its header has been listed.
type deleting struct {
	fs.FS
	first string
	opens int
}

func (d *deleting) Open(name string) (fs.File, error) {
	if name == filepath.Base(d.first) {
		if d.opens++; d.opens == 2 {
			check(os.Remove(d.first))
		}
	}
	return d.FS.Open(name)
}

func TestASegmentMayGoAsTheCheckBegins(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	r.expect(following, verify.Pass)
	recording := r.recording()
	recording.Hosts[1].Dir = &deleting{FS: recording.Hosts[1].Dir, first: r.files(1, "*.log")[0]}
	if result, err := verify.Run(t.Context(), r.open(), recording, following); err != nil || result.Result != verify.Pass || result.CheckedBefore == 0 {
		t.Error(result, err)
	}
}

func TestTheLastSegmentReadMayGoBeforeTheVerdict(t *testing.T) {
	t.Parallel()
	// Only a host that has written on can have deleted it.
	for wroteOn, want := range map[bool]verify.Verdict{true: verify.Pass, false: verify.Fail} {
		r := simulate(t, "killed")
		all, gone := r.expect(defaults, verify.Pass).Events, false
		opts := verify.Options{Progress: func(events, _ int64) {
			if events < all || gone {
				return
			}
			gone = true
			segments := must(record.List(os.DirFS(r.DataDir(1)))).Segments
			check(os.Remove(filepath.Join(r.DataDir(1), record.SegmentName(segments[len(segments)-1].Number))))
			if wroteOn {
				change(r.witness(1), func(file []byte) []byte {
					w := record.ReadWitness(file)
					w.Place.Position += 1 << 20
					w.Store(file, 0)
					return file
				})
			}
		}}
		if result, err := verify.Run(t.Context(), r.open(), r.recording(), opts); err != nil || result.Result != want {
			t.Errorf("wrote on %t: got %v, %v", wroteOn, result, err)
		}
	}
}

// A wiped host makes its first segment, then writes the header, and then replaces its old witness.
func TestAWipedHostMayBeStartingAsTheCheckBegins(t *testing.T) {
	t.Parallel()
	t.Run("no header yet", func(t *testing.T) {
		r := simulate(t, "killed")
		replace(r.DataDir(1), t.TempDir())
		check(os.WriteFile(filepath.Join(r.DataDir(1), record.SegmentName(1)), make([]byte, 4096), 0o600))
		r.expect(defaults, verify.Gaps, "missing")
		change(r.files(1, "*.log")[0], func(b []byte) []byte { b[40] = 1; return b })
		r.expect(defaults, verify.Fail, "whole header")
	})
	t.Run("the witness of its last log", func(t *testing.T) {
		r := simulate(t, "killed")
		for reads, want := range map[int64]verify.Verdict{1: verify.Pass, math.MaxInt64: verify.Fail} {
			recording := r.recording()
			own, count := recording.Hosts[1].Witness, new(atomic.Int64)
			recording.Hosts[1].Witness = func() []byte {
				if count.Add(1) <= reads {
					return recording.Hosts[2].Witness()
				}
				return own()
			}
			if result, err := verify.Run(t.Context(), r.open(), recording, defaults); err != nil || result.Result != want {
				t.Errorf("old for %d reads: got %v, %v", reads, result, err)
			}
		}
	})
}

func TestFollowingDoesNotVouchForWhatItNeverSaw(t *testing.T) {
	t.Parallel()
	checkers(t, "trimmed", func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result) {
		want := expect(following, verify.Gaps)
		if got := expect(defaults, verify.Gaps); !slices.Equal(got.Gaps, want.Gaps) {
			r.t.Errorf("got %v\nwant %v", got, want)
		}
	})
}

func TestAGapOutlivesItsSegment(t *testing.T) {
	t.Parallel()
	checkers(t, "rollback", func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result) {
		want := expect(following, verify.Gaps)
		folder := must(record.List(os.DirFS(r.DataDir(1))))
		for _, number := range folder.Numbers[:len(folder.Numbers)-1] {
			check(os.Remove(filepath.Join(r.DataDir(1), record.SegmentName(number))))
		}
		if got := expect(defaults, verify.Gaps); got.CheckedBefore == 0 || !slices.Equal(got.Gaps, want.Gaps) {
			r.t.Errorf("got %v\nwant %v", got, want)
		}
	})
}

// The two runs are the same at first. In the second, host 1 then goes back to an old disk, and writes less.
func TestAMarkVouchesForNoOtherHistory(t *testing.T) {
	t.Parallel()
	checkers(t, "fork-before", func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result) {
		expect(following, verify.Pass)
		r.become(simulate(r.t, "fork-after"))
		for _, name := range slices.Backward(r.files(1, "*.log")[:len(r.files(1, "*.log"))-1]) {
			check(os.Remove(name))
		}
		result := expect(defaults, verify.Gaps)
		if !strings.Contains(result.String(), "deleted before they were checked") || result.CheckedBefore != 0 {
			r.t.Error(result)
		}
	})
}

func TestWhatWasCheckedOutlivesItsDiskAndItsChecker(t *testing.T) {
	t.Parallel()
	checkers(t, "restarts", func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result) {
		whole := expect(following, verify.Pass)
		check(os.RemoveAll(r.DataDir(1)))
		got := expect(defaults, verify.Pass)
		if got.Events+got.CheckedBefore != whole.Events || len(got.LostTails) != 1 || got.LostTails[0].LastEvent != got.CheckedBefore {
			r.t.Errorf("got %v\nafter %v", got, whole)
		}
	})
}

// A host writes its new log's header some time before its nodes' first events.
func TestAReplacedDiskExplainsReadsBeforeItHasAnEvent(t *testing.T) {
	t.Parallel()
	checkers(t, "wipe-before", func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result) {
		expect(defaults, verify.Pass)
		stopped, stop := context.WithCancel(t.Context())
		defer stop()
		opts := verify.Options{Follow: true, Progress: func(int64, int64) { stop() }}
		must(verify.Run(stopped, r.open(), r.recording(), opts))

		later := simulate(r.t, "wipe")
		in := must(record.List(os.DirFS(later.DataDir(1)))).Read(0)
		defer in.Close()
		in.Next() // the header
		in.Next() // its copy
		name := record.SegmentName(1)
		segment := make([]byte, in.Segment.Size)
		copy(segment, must(os.ReadFile(filepath.Join(later.DataDir(1), name)))[:in.Offset()])
		replace(r.DataDir(1), r.t.TempDir())
		check(os.WriteFile(filepath.Join(r.DataDir(1), name), segment, 0o600))
		change(r.witness(1), func(file []byte) []byte {
			w := record.ReadWitness(file)
			w.Log = in.Segment.Log
			w.Place = in.Place
			w.Store(file, 0)
			w.Store(file, 1)
			return file
		})
		if got := expect(defaults, verify.Pass); !strings.Contains(got.String(), "disk was replaced") {
			r.t.Error(got)
		}
	})
}

func TestFollowGoesOnAfterADiskIsReplaced(t *testing.T) {
	t.Parallel()
	for _, remote := range []bool{false, true} {
		r, later := simulate(t, "wipe-before"), simulate(t, "wipe")
		before, alone := r.expect(defaults, verify.Pass), later.expect(defaults, verify.Gaps)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		caughtUp := 0
		opts := verify.Options{Follow: true, Progress: func(events, _ int64) {
			// A coordinator judges a machine's reads in the round after the one that reports them.
			if events == before.Events {
				if caughtUp++; caughtUp == 2 {
					r.grow(later)
				}
			}
		}}
		var got *verify.Result
		if remote {
			got = r.remotely(ctx, r.agents(0, nil), opts)
		} else {
			got = must(verify.Run(ctx, r.open(), r.recording(), opts))
		}
		for _, got := range []*verify.Result{got, r.expect(defaults, verify.Pass)} {
			if got.Result != verify.Pass || len(got.LostTails) != 1 || got.CheckedBefore == 0 || got.LostTails[0].LastEvent != got.CheckedBefore || got.Events != alone.Events {
				t.Errorf("remote %t: got %v\nwithout the earlier check %v", remote, got, alone)
			}
		}
	}
}

// grow turns the folders into those of a longer run, under a reader that has them open.
func (r *recorded) grow(later *recorded) {
	check(os.RemoveAll(r.DataDir(1)))
	for _, id := range []int{0, 2, 1} {
		check(os.MkdirAll(r.DataDir(id), 0o700))
		for _, name := range later.files(id, "*") {
			f := must(os.OpenFile(filepath.Join(r.DataDir(id), filepath.Base(name)), os.O_WRONLY|os.O_CREATE, 0o600))
			must(f.Write(must(os.ReadFile(name))))
			check(f.Close())
		}
		check(os.WriteFile(r.witness(id), must(os.ReadFile(later.witness(id))), 0o600))
	}
}

func TestAHostIsNotToldHowFarAnotherLogWasChecked(t *testing.T) {
	t.Parallel()
	r := simulate(t, "killed")
	r.ID = rand.Text() // for a witness folder of its own
	check(os.Mkdir(r.WitnessDir(), 0o700))
	t.Cleanup(func() { check(os.RemoveAll(r.WitnessDir())) })
	check(os.WriteFile(r.Witness(0), must(os.ReadFile(r.witness(0))), 0o600))
	host := verify.OfCluster(r.Cluster).Hosts[0]
	own := record.ReadWitness(host.Witness()).Log
	check(host.Mark(own, 500))
	check(host.Mark(own+1, 900))
	if got := wal.Checked(host.Dir); got != 500 {
		t.Errorf("the host has been checked up to %d", got)
	}
}
