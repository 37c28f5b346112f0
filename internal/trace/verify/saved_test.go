package verify_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/verify"
)

// linking is a Saver that keeps each group's last state, and then puts it in the place of its copies' checkpoints.
type linking struct {
	dir  string
	cuts map[int][]record.SavedNode
}

func (l *linking) Offer(group int, _ uint64, nodes []record.SavedNode, state func(io.Writer) error) {
	var file bytes.Buffer
	check(record.WriteSaved(&file, nodes, state))
	check(os.WriteFile(filepath.Join(l.dir, strconv.Itoa(group)), file.Bytes(), 0o600))
	l.cuts[group] = nodes
}

// keepOnlyStates follows a run up to a clock. It gives whole copies that have the states of that moment, the log
// since, and the digests of the hosts' checkpoints.
func (r *recorded) keepOnlyStates(clock uint64, opts verify.Options) *keeper {
	// A keeper drops the log before a state only once the marks are well beyond that.
	return r.keepStatesAndMarks(clock, clock+(r.clockAt(0, 1)-clock)/2, opts)
}

// keepStatesAndMarks is keepOnlyStates with the marks at a given clock.
func (r *recorded) keepStatesAndMarks(clock, marked uint64, opts verify.Options) *keeper {
	k := newKeeper(r.t)
	for host := range r.Hosts {
		k.add(r, host, clock, mirror.Live).set(func(s *mirror.Status) { s.Clock = clock })
	}
	saver := &linking{r.t.TempDir(), map[int][]record.SavedNode{}}
	opts.Saver, opts.Endless = saver, true
	r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= clock })
	for _, parts := range k.parts {
		parts[0].grow(marked, mirror.Live)
		parts[0].set(func(s *mirror.Status) { s.Clock = marked })
	}
	opts.Saver = nil
	r.followUntil(k.alone(r), opts, func(sofar *verify.Result) bool { return sofar.Clock >= marked })
	for host, parts := range k.parts {
		c := parts[0]
		c.grow(whole, mirror.Unavailable)
		for _, file := range must(record.List(os.DirFS(c.dir))).Checkpoints {
			digests := must(verify.Digest(os.DirFS(c.dir), file, r.NodesOn(host)[file.Slot].Index))
			check(os.WriteFile(filepath.Join(c.dir, mirror.DigestsName(file)), digests, 0o600))
			check(os.Remove(filepath.Join(c.dir, file.Name())))
		}
		for slot, n := range r.NodesOn(host) {
			file := record.CheckpointFile{Slot: slot, Position: saver.cuts[n.Group][n.Index].Place.Position, Saved: n.Index + 1}
			check(os.Link(filepath.Join(saver.dir, strconv.Itoa(n.Group)), filepath.Join(c.dir, file.Name())))
			c.dropSegments(file.Position)
		}
	}
	return k
}

func TestAFollowerGoesOnFromTheStatesThatItSaved(t *testing.T) {
	t.Parallel()
	for _, scenario := range []string{"restarts", "upgrade", "zoo", "paused-after"} {
		for _, fraction := range []float64{0.3, 0.55, 0.8} {
			t.Run(fmt.Sprint(scenario, fraction), func(t *testing.T) {
				t.Parallel()
				r := simulate(t, scenario)
				want := r.expect(defaults, verify.Pass)
				k := r.keepOnlyStates(r.clockAt(0, fraction), defaults)
				got := r.run(k.alone(r), following)
				isTrimmed := must(record.List(os.DirFS(k.parts[0][0].dir))).Segments[0].Start.Position > 0
				if got.Result != verify.Pass || total(got) != want.Events || isTrimmed && got.CheckedBefore == 0 {
					t.Errorf("got %v\nwant %v", got, want)
				}
				// The last event of each node is reached from its saved state, whatever else its copy has.
				for node := range r.Nodes {
					events := r.events(verify.Query{Node: node, From: 1})
					last := events[len(events)-1]
					var again verify.Event
					bad := must(verify.Events(t.Context(), r.open(), k.alone(r), verify.Query{Node: node, From: last.Event}, func(e verify.Event) error {
						again = e
						return nil
					}))
					if bad != nil || again.String() != last.String() {
						t.Errorf("got %v and %v, want %v", again, bad, last)
					}
				}
			})
		}
	}
}

func TestABadEventAfterASavedStateIsNamedAndExplained(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	last := r.lastN(0) - 5
	opts := followingWith(between(0, last, last+1000))
	opts.Samples = true
	got := r.run(r.keepOnlyStates(r.clockAt(0, 0.8), opts).alone(r), opts)
	if r.requireCulprit(got, 0, last); got.CheckedBefore == 0 || len(got.FirstBad.Trail) == 0 {
		t.Error(got)
	}
}

func TestAWrongCheckpointShowsInItsDigests(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	r.forgeCheckpoint(1, "tidy", "tidx", "document", "dokument")
	want := r.expect(defaults, verify.Fail, "another value of").FirstBad
	got := r.run(r.keepOnlyStates(r.clockAt(0, 0.05), defaults).alone(r), following).FirstBad
	if got == nil || got.Node != want.Node || got.Event != want.Event || got.Reason != want.Reason {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

// A busy node's state is an Overlap before the marks, and yet within the time that one of its sums covers.
func TestTheFirstSumOfOutputsAfterASavedStateIsCompared(t *testing.T) {
	t.Parallel()
	for _, bug := range []string{"a held reply also leaves at once", "a held output changes while it waits"} {
		r := simulate(t, "restarts-each", bug)
		want := r.expect(defaults, verify.Fail, "what has lately left the node").FirstBad
		got := r.run(r.keepStatesAndMarks(want.Clock-1, want.Clock-1, defaults).alone(r), following)
		if bad := got.FirstBad; bad == nil || bad.Node != want.Node || bad.Event != want.Event || bad.Reason != want.Reason {
			t.Errorf("%s: got %v\nwant %v", bug, got, want)
		}
	}
}

func TestRightSumsOfOutputsAgreeWhereverTheStateWasSaved(t *testing.T) {
	t.Parallel()
	for _, scenario := range []string{"restarts-each", "relay", "upgrade"} {
		for step := range 6 {
			t.Run(fmt.Sprint(scenario, step), func(t *testing.T) {
				t.Parallel()
				r := simulate(t, scenario)
				at := 0.2 + 0.11*float64(step)
				k := r.keepStatesAndMarks(r.clockAt(0, at), r.clockAt(0, at+0.002*float64(step%3)), defaults)
				// So near the state, the marks may lack a message that was on its way.
				if got := r.run(k.alone(r), following); got.FirstBad != nil || len(got.Gaps) > got.CountGaps(verify.Uncompared) {
					t.Error(got)
				}
			})
		}
	}
}
