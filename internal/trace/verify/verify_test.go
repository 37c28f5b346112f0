package verify_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/trace/verify"
	"instep/runtime/wire"
)

var defaults verify.Options

func TestKillsAndStopsLeaveNoGap(t *testing.T) {
	t.Parallel()
	for _, scenario := range []string{"restarts", "killed", "groups"} {
		r := simulate(t, scenario)
		whole := r.expect(verify.Options{Losses: []int{}}, verify.Pass)
		if whole.Restarts != int64(3*r.Groups) || whole.Messages == 0 || whole.Checkpoints == 0 {
			t.Errorf("%s: %v", scenario, whole)
		}
		pieces := r.expect(verify.Options{RoundBytes: 1, Workers: 2}, verify.Pass)
		if pieces.Seconds = whole.Seconds; pieces.String() != whole.String() {
			t.Errorf("%s: in one round %v\nin many %v", scenario, whole, pieces)
		}
	}
}

func TestLostEventsAreGaps(t *testing.T) {
	t.Parallel()
	for scenario, reason := range map[string]string{"power": "no witness", "rollback": "less log", "wipe": "empty disk"} {
		r := simulate(t, scenario)
		for _, roundBytes := range []int{0, 200} {
			result := r.expect(verify.Options{Losses: []int{1}, RoundBytes: roundBytes}, verify.Gaps, reason)
			if len(result.Gaps) != 1 || result.Gaps[0].Node != 1 || scenario != "power" && result.Unrecorded == 0 {
				t.Errorf("%s: %v", scenario, result)
			}
		}
		r.expect(verify.Options{Losses: []int{0, 2}}, verify.Fail, "node 1,", "no listed fault")
	}
}

func TestARunWithoutStepsIsNoPass(t *testing.T) {
	t.Parallel()
	r := simulate(t, "empty")
	r.expect(defaults, verify.Gaps, "no step")
	for id := range r.Hosts {
		check(os.RemoveAll(r.DataDir(id)))
	}
	r.expect(defaults, verify.Gaps, "missing")
}

func (r *recorded) files(host int, pattern string) []string {
	return must(filepath.Glob(filepath.Join(r.DataDir(host), pattern)))
}

func change(name string, edit func([]byte) []byte) {
	check(os.WriteFile(name, edit(must(os.ReadFile(name))), 0o600))
}

// blocks gives where each block of a host's log begins: its file, and its offset there.
func (r *recorded) blocks(host int) (files []string, offsets []int) {
	in := must(record.List(os.DirFS(r.DataDir(host)))).Read(0)
	defer in.Close()
	for in.Next() {
		files = append(files, filepath.Join(r.DataDir(host), record.SegmentName(in.Segment.Number)))
		offsets = append(offsets, int(in.Start-in.Segment.Start.Position))
	}
	return files, offsets
}

// blank zeroes the last blocks of a host's log.
func (r *recorded) blank(host, blocks int) {
	files, offsets := r.blocks(host)
	i := len(files) - blocks
	change(files[i], func(b []byte) []byte { clear(b[offsets[i]:]); return b })
}

func TestABadLogIsNeverAPass(t *testing.T) {
	t.Parallel()
	other := simulate(t, "power")
	for name, c := range map[string]struct {
		scenario string
		damage   func(r *recorded)
		verdict  verify.Verdict
		reason   string
	}{
		"a flipped bit": {"restarts", func(r *recorded) {
			files, offsets := r.blocks(1)
			change(files[50], func(b []byte) []byte { b[offsets[51]-1] ^= 4; return b })
		}, verify.Fail, "damaged"},
		"a damaged first header": {"restarts", func(r *recorded) {
			change(r.files(1, "*.log")[0], func(b []byte) []byte { b[40] ^= 1; return b })
		}, verify.Fail, "no whole header"},
		"a truncated segment": {"restarts", func(r *recorded) {
			change(r.files(1, "*.log")[0], func(b []byte) []byte { return b[:len(bytes.TrimRight(b, "\x00"))-900] })
		}, verify.Fail, "host 1"},
		"a blanked end":              {"killed", func(r *recorded) { r.blank(1, 5) }, verify.Fail, "more bytes were written"},
		"a blanked end, no witness":  {"killed", func(r *recorded) { r.blank(1, 5); check(os.Remove(r.witness(1))) }, verify.Gaps, "no witness"},
		"a blanked stop, no witness": {"restarts", func(r *recorded) { r.blank(1, 9); check(os.Remove(r.witness(1))) }, verify.Fail, "before one of its checkpoints"},
		"a missing first segment":    {"restarts", func(r *recorded) { check(os.Remove(r.files(1, "*.log")[0])) }, verify.Gaps, "deleted before they were checked"},
		"a missing last segment":     {"restarts", func(r *recorded) { files, _ := r.blocks(1); check(os.Remove(files[len(files)-1])) }, verify.Fail, "host 1"},
		"a missing folder":           {"restarts", func(r *recorded) { check(os.RemoveAll(r.DataDir(1))) }, verify.Gaps, "missing"},
		"another host's folder":      {"restarts", func(r *recorded) { replace(r.DataDir(1), r.DataDir(2)) }, verify.Fail, "belongs to host 2"},
		"another cluster's folder":   {"restarts", func(r *recorded) { replace(r.DataDir(1), other.DataDir(1)) }, verify.Fail, `"test-power"`},
		"another log's checkpoint": {"restarts", func(r *recorded) {
			f := must(os.Create(filepath.Join(r.DataDir(1), record.CheckpointFile{Position: 5000}.Name())))
			dir := os.DirFS(r.DataDir(2))
			c, _, err := record.ReadCheckpoint(dir, must(record.List(dir)).Checkpoints[0])
			check(err)
			c.Place.Position = 5000
			check(errors.Join(record.WriteCheckpoint(f, c, func(io.Writer) error { return nil }), f.Close()))
		}, verify.Fail, "belongs to another log"},
		"a damaged checkpoint": {"restarts", func(r *recorded) {
			change(r.files(1, "*.checkpoint")[0], func(b []byte) []byte { b[len(b)-9] ^= 1; return b })
		}, verify.Fail, "checksum"},
		"a checkpoint of wrong state": {"restarts", func(r *recorded) { r.forgeCheckpoint(1, "tidy", "tidx", "document", "dokument") }, verify.Fail, "another value of"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := simulate(t, c.scenario)
			c.damage(r)
			for _, roundBytes := range []int{0, 200} {
				if bad := r.expect(verify.Options{RoundBytes: roundBytes}, c.verdict, c.reason).FirstBad; bad != nil && bad.Node != 1 {
					t.Errorf("the wrong node is blamed: %v", bad)
				}
			}
		})
	}
}

func replace(dir, with string) {
	check(os.RemoveAll(dir))
	check(os.CopyFS(dir, os.DirFS(with)))
}

// forgeCheckpoint replaces texts in a host's last checkpoint, and gives it a valid checksum.
func (r *recorded) forgeCheckpoint(host int, pairs ...string) {
	dir := os.DirFS(r.DataDir(host))
	files := must(record.List(dir)).Checkpoints
	c, state, err := record.ReadCheckpoint(dir, files[len(files)-1])
	check(err)
	f := must(os.Create(filepath.Join(r.DataDir(host), files[len(files)-1].Name())))
	check(errors.Join(record.WriteCheckpoint(f, c, func(w io.Writer) error {
		_, err := strings.NewReplacer(pairs...).WriteString(w, state)
		return err
	}), f.Close()))
}

func TestFollowEndsWithItsContext(t *testing.T) {
	t.Parallel()
	r := simulate(t, "killed")
	want := r.expect(defaults, verify.Pass).Events
	ctx, cancel := context.WithCancel(t.Context())
	opts := verify.Options{Follow: true, Progress: func(events, _ int64) {
		if events == want {
			cancel()
		}
	}}
	if result := must(verify.Run(ctx, r.open(), r.recording(), opts)); result.Result != verify.Pass || result.Events != want {
		t.Error(result)
	} else if _, err := verify.Run(ctx, r.open(), r.recording(), defaults); !errors.Is(err, context.Canceled) {
		t.Errorf("an interrupted check gives %v", err)
	}
}

func TestFollowThatEndsBeforeItCatchesUpIsNoPass(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	ctx, cancel := context.WithCancel(t.Context())
	opts := verify.Options{Follow: true, RoundBytes: 200, Progress: func(events, _ int64) {
		if events > 50 {
			cancel()
		}
	}}
	if result := must(verify.Run(ctx, r.open(), r.recording(), opts)); result.Result != verify.Gaps || !strings.Contains(result.String(), "interrupted") {
		t.Error(result)
	}
	r.expect(verify.Options{Follow: true}, verify.Pass)
}

// events lists all of a node's.
func (r *recorded) events(q verify.Query) (events []verify.Event) {
	if bad := must(verify.Events(r.t.Context(), r.open(), r.recording(), q, func(e verify.Event) error {
		events = append(events, e)
		return nil
	})); bad != nil {
		r.t.Fatal(bad)
	}
	return events
}

func TestAnEditedDesignIsCaughtWhereItFirstMatters(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	events := r.events(verify.Query{Node: 1, From: 1, Expr: "ticks"})
	want := events[slices.IndexFunc(events, func(e verify.Event) bool { return e.Value == "40" })].Event

	r.edit("ticks := ticks + 1", "ticks := IF self = 2 /\\ ticks = 39 THEN 0 ELSE ticks + 1")
	bad := r.expect(defaults, verify.Fail, "step run/Count", "ticks := 0 (line 17)").FirstBad
	if bad.Node != 1 || bad.Event != want || bad.Trail[len(bad.Trail)-1].Event != want || len(bad.Trail) < 2 {
		t.Errorf("want event %d of node 1, got %v", want, bad)
	}
	bad = r.expect(verify.Options{Built: must(verify.Open("testdata/lab", 3))}, verify.Fail).FirstBad
	if bad.Line != 17 || bad.Allowed != "ticks := 0" || !strings.HasPrefix(bad.Recorded, "ticks := 40 ") {
		t.Error(bad)
	}

	r.design = "testdata/lab"
	r.edit("await tick;", "await self # 2 \\/ ticks < 39; await tick;")
	if bad := r.expect(defaults, verify.Fail, "lab.tla:8:", "not enabled", "ticks = 39 since event").FirstBad; bad.Event != want {
		t.Errorf("want event %d, got %v", want, bad)
	}

	r.design = "testdata/lab"
	r.edit("n := n + 1;", "n := 1 + n; \\* the same")
	r.expect(defaults, verify.Pass)
}

func TestEventsAreTheSameFromACheckpoint(t *testing.T) {
	t.Parallel()
	r := simulate(t, "trimmed")
	all := r.events(verify.Query{Node: 0, From: 1, Expr: "<<n, LogLast(log)>>"})
	last := all[len(all)-40]
	one := r.events(verify.Query{Node: 0, From: last.Event, To: last.Event, Expr: "<<n, LogLast(log)>>"})
	if len(one) != 1 || one[0].String() != last.String() || one[0].Value != last.Value || last.Value == "" {
		t.Errorf("got %v, want %v", one, last)
	}
}

func TestNoOtherEventsStandInForDeletedOnes(t *testing.T) {
	t.Parallel()
	r := simulate(t, "trimmed")
	first := r.events(verify.Query{Node: 0, From: 1})[0].Event
	for _, q := range []verify.Query{{From: 100, To: 100, Expr: "n"}, {From: 1, To: first - 1}} {
		shown := 0
		_, err := verify.Events(t.Context(), r.open(), r.recording(), q, func(verify.Event) error { shown++; return nil })
		if want := fmt.Sprint("before ", first); shown > 0 || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %d events, and %v", q, shown, err)
		}
	}
	if got := r.events(verify.Query{From: 1, To: first}); len(got) != 1 || got[0].Event != first {
		t.Errorf("the events up to the first that is kept are %v", got)
	}
}

func TestInvariantsAreEvaluatedOnConsistentCuts(t *testing.T) {
	t.Parallel()
	r := simulate(t, "groups")
	if result := r.expect(verify.Options{Invariants: []string{"Behind"}}, verify.Pass); result.Cuts < 100 {
		t.Error(result)
	}
	r.expect(verify.Options{Invariants: []string{"Behind", "n[1] < 50"}}, verify.Fail, "n[1] < 50 is false")
	if _, err := verify.Run(t.Context(), r.open(), r.recording(), verify.Options{Invariants: []string{"total[1] >= 0"}}); err == nil {
		t.Error("an invariant on a ghost is accepted")
	}
}

func TestAFormulaGetsNoPlaceholderForWhatOnlyTheModelKnows(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	for name, formula := range map[string]string{
		"FaultsSoFar": "FaultsSoFar = 0", "UnflushedSteps": "UnflushedSteps(1) = 0", "Flushed": "Flushed(n)[1] = n[1]",
	} {
		if got, err := verify.Run(t.Context(), r.open(), r.recording(), asking(formula)); err == nil || !strings.Contains(err.Error(), "uses "+name) {
			t.Errorf("%s gave %v, %v", formula, got, err)
		}
	}
	query := verify.Query{Node: 0, From: 1, Expr: "FaultsSoFar"}
	if _, err := verify.Events(t.Context(), r.open(), r.recording(), query, func(verify.Event) error { return nil }); err == nil {
		t.Error("an event shows a value of FaultsSoFar")
	}
}

func TestAMacroThatCountsFaultsIsNotRunAsIfThereWereNone(t *testing.T) {
	t.Parallel()
	r := simulate(t, "fifo-cut")
	r.edit("via Queue", "via PerSender")
	r.edit("# $variable[i].from}", `# $variable[i].from /\ FaultsSoFar > 0}`)
	r.expect(defaults, verify.Gaps, "the macro PerSender cannot be run")
	r.expect(verify.Options{Follow: true}, verify.Gaps, "the macro PerSender cannot be run")
	r.expect(verify.Options{SkipMacros: true}, verify.Pass, "reads through PerSender")
}

func TestAMacroThatPromisesOneOrderFails(t *testing.T) {
	t.Parallel()
	simulate(t, "fifo").expect(defaults, verify.Pass)
	r := simulate(t, "fifo-cut")
	bad := r.expect(defaults, verify.Fail, "macro Queue cannot yield").FirstBad
	if bad.Node != 2 || !strings.Contains(bad.Allowed, "from |-> 1") || !strings.Contains(bad.Recorded, "from |-> 2") {
		t.Error(bad)
	}
	r.expect(verify.Options{SkipMacros: true}, verify.Pass, "reads through Queue")
	r.edit("via Queue", "via PerSender")
	r.expect(defaults, verify.Pass)
	r.expect(verify.Options{RoundBytes: 1}, verify.Pass)
}

// reseal flips one bit in the events of a host's log, and gives the rest of that segment valid checksums.
func (r *recorded) reseal(host int, random *rand.Rand) (undo func()) {
	const frame = 13 // the bytes before a block's kind
	files, offsets := r.blocks(host)
	name := files[len(files)-1]
	offsets = offsets[slices.Index(files, name):]
	original := must(os.ReadFile(name))
	data, victim := slices.Clone(original), 3+random.IntN(len(offsets)-3)
	segments := must(record.List(os.DirFS(r.DataDir(host)))).Segments
	header := segments[len(segments)-1].Header
	_, place, err := header.Blocks()
	check(err)
	for i, at := range offsets {
		if i < 2 {
			continue // the header and its copy
		}
		block := data[at : at+frame+int(binary.LittleEndian.Uint32(data[at:]))]
		if i == victim {
			body := wire.NewReader(string(block[frame+1:]))
			body.Uint() // the clock
			body.Uint() // the unflushed bytes
			body.Uint() // the slot
			size := body.Count()
			block[frame+1+body.Offset()+random.IntN(size)] ^= 1 << random.IntN(8)
		}
		place = header.Seal(block, place)
	}
	check(os.WriteFile(name, data, 0o600))
	return func() { check(os.WriteFile(name, original, 0o600)) }
}

// Without a witness nothing shows that the log was rewritten, so an edit that went unnoticed would pass.
func TestEditedEventsFailEvenWithValidChecksums(t *testing.T) {
	t.Parallel()
	const edits, lanes = 150, 5
	var unnoticed atomic.Int32
	var all sync.WaitGroup
	// Each lane makes all the edits in a folder of its own, and checks its part of them.
	for lane := range lanes {
		r := simulate(t, "killed")
		check(os.Remove(r.witness(0)))
		r.expect(defaults, verify.Pass, "lost tail at node 0")
		all.Go(func() {
			random := rand.New(rand.NewPCG(1, 2))
			design := r.open()
			for i := range edits {
				undo := r.reseal(0, random)
				if i%lanes == lane && must(verify.Run(t.Context(), design, r.recording(), verify.Options{Workers: 1})).Result != verify.Fail {
					unnoticed.Add(1)
				}
				undo()
			}
		})
	}
	all.Wait()
	missed := unnoticed.Load()
	// A few edits make another legal run, such as one that releases an output later.
	if missed > edits/20 {
		t.Errorf("%d of %d edits were not noticed", missed, edits)
	}
	t.Logf("%d of %d edits made a legal run", missed, edits)
}

// A checkpoint is compared some rounds after its event, when the replayed state has moved on.
func TestAWrongCheckpointIsNamedBeforeLaterFailuresAndShowsItsValues(t *testing.T) {
	t.Parallel()
	r := simulate(t, "deep-before") // host 1's last checkpoint is from the middle of the run
	r.forgeCheckpoint(1, "tidy", "tidx", "document", "dokument")
	want := r.expect(defaults, verify.Fail, "another value of").FirstBad
	if want.Allowed == "" || want.Allowed == want.Recorded {
		t.Fatal(want)
	}
	ticks := r.events(verify.Query{Node: 0, From: 1, Expr: "n"})
	r.edit("n := n + 1;", "n := IF self = 1 /\\ n >= "+ticks[len(ticks)-1].Value+" - 9 THEN 0 ELSE n + 1;")
	for _, opts := range []verify.Options{defaults, {RoundBytes: 200}} {
		if got := r.expect(opts, verify.Fail).FirstBad; got.Reason != want.Reason || got.Allowed != want.Allowed {
			t.Errorf("got %v\nwant %v", got, want)
		}
	}
}
