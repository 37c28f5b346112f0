package verify_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

const (
	unsent = "no group sent this letter"
	// relaySender is the first node of group 1, and its host.
	relaySender = 3
)

// apart checks each of two groups by itself, with its own marks, and merges the results as they would come from two machines.
func (r *recorded) apart(recording feed.Recording, opts verify.Options) *verify.Result {
	var parts [2]verify.Result
	for group := range parts {
		recording.Marks = filepath.Join(r.Dir, fmt.Sprint("marks-", group))
		opts.Groups = []int{group}
		check(json.Unmarshal(must(json.Marshal(r.run(recording, opts))), &parts[group]))
	}
	return verify.Merge(&parts[0], &parts[1])
}

type checking func(*recorded, feed.Recording, verify.Options) *verify.Result

func togetherAndApart(t *testing.T, name string, test func(*testing.T, checking)) {
	for way, run := range map[string]checking{"together": (*recorded).run, "apart": (*recorded).apart} {
		t.Run(name+", "+way, func(t *testing.T) {
			t.Parallel()
			test(t, run)
		})
	}
}

func TestALetterThatNoGroupSentFails(t *testing.T) {
	t.Parallel()
	const stamped = "what has lately left the node"
	for bug, reason := range map[string]string{
		"changed body": unsent, "later event": stamped, "earlier event": stamped, "invented by the reader": unsent, "changed by the reader": unsent,
		"of an invented life": unsent,
	} {
		r := simulate(t, "relay", bug)
		r.expect(verify.Options{}, verify.Fail, reason)
		if merged := r.apart(r.recording(), defaults); merged.Result != verify.Fail || !strings.Contains(merged.String(), reason) {
			t.Errorf("%s, checked apart: %v", bug, merged)
		}
	}
}

func TestLettersReachHostsThatShareNoGroup(t *testing.T) {
	t.Parallel()
	r := simulate(t, "relay")
	r.expect(verify.Options{RoundBytes: 300}, verify.Pass)
	if merged := r.apart(r.recording(), defaults); merged.Result != verify.Pass {
		t.Fatal(merged)
	}
	heard := 0
	for _, s := range r.expect(verify.Options{Groups: []int{1}}, verify.Pass).Letters.Senders {
		if r.Nodes[s.Node].Group == 0 && s.Latest != nil {
			heard++
		}
	}
	if heard != 2 {
		t.Errorf("group 1 heard from %d lives of group 0, whose first node answers it before and after a restart", heard)
	}
}

func isUnsent(result *verify.Result) bool {
	return result.Result == verify.Fail && strings.Contains(result.FirstBad.Reason, unsent)
}

func TestASendingOutlivesItsDiskAndItsChecker(t *testing.T) {
	t.Parallel()
	togetherAndApart(t, "removed", func(t *testing.T, run checking) {
		r := simulate(t, "relay")
		run(r, r.recording(), following)
		check(os.RemoveAll(r.DataDir(relaySender)))
		if got := run(r, r.recording(), defaults); got.Result != verify.Pass || len(got.LostTails) != 1 {
			t.Error(got)
		}
	})
	// The second follower begins in the sender's new log, and reads the other logs from their starts.
	for _, loss := range losses {
		togetherAndApart(t, loss, func(t *testing.T, run checking) {
			r := simulate(t, "relay-"+loss)
			k := keeperOf(r, relaySender)
			k.add(simulate(t, "relay-before"), relaySender, whole, mirror.Sealed)
			k.add(r, relaySender, whole, mirror.Unavailable)
			for follower := range 3 {
				if got := run(r, k.alone(r), following); got.Result != verify.Pass || len(got.LostTails) != 1 {
					t.Fatalf("follower %d: %v", follower, got)
				}
			}
		})
	}
}

func TestAnUnsentLetterOutlivesItsLogsAndItsChecker(t *testing.T) {
	t.Parallel()
	for _, bug := range []string{"invented by the reader", "changed by the reader", "of an invented life"} {
		for _, removed := range [][]int{{relaySender}, {0}, {0, relaySender}} {
			togetherAndApart(t, fmt.Sprint(bug, ", without ", removed), func(t *testing.T, run checking) {
				r := simulate(t, "relay", bug)
				if got := run(r, r.recording(), following); !isUnsent(got) {
					t.Fatal(got)
				}
				for _, host := range removed {
					check(os.RemoveAll(r.DataDir(host)))
				}
				if got := run(r, r.recording(), defaults); !isUnsent(got) {
					t.Error(got)
				}
			})
		}
	}
}

// forgetSendings leaves the marks as a checker of 77c29e51 did, once it had restarted after a life's last letter.
func (r *recorded) forgetSendings(node int) {
	for _, name := range append(must(filepath.Glob(filepath.Join(r.Dir, "marks-*"))), must(filepath.Glob(feed.MarksFile(r.Cluster)))...) {
		var marks map[string]json.RawMessage
		var senders []verify.Sender
		check(json.Unmarshal(must(os.ReadFile(name)), &marks))
		check(json.Unmarshal(marks["senders"], &senders))
		for i, s := range senders {
			if s.Node == node {
				senders[i].Sent, senders[i].Key, senders[i].Unsent = 0, 0, nil
			}
		}
		marks["senders"] = must(json.Marshal(senders))
		delete(marks, "recalls_senders")
		check(os.WriteFile(name, must(json.Marshal(marks)), 0o600))
	}
}

// Node 0 has two lives, and the first ends long before its lost tail.
func TestASendingThatAnEarlierReleaseForgotIsAGap(t *testing.T) {
	t.Parallel()
	test := func(t *testing.T, run checking) {
		r := simulate(t, "relay")
		r.run(r.recording(), following)
		r.apart(r.recording(), following)
		r.forgetSendings(0)
		check(os.RemoveAll(r.DataDir(0)))
		if got := run(r, r.recording(), defaults); got.Result != verify.Gaps || !strings.Contains(got.String(), "of node 0, which is not recorded") {
			t.Error(got)
		}
	}
	togetherAndApart(t, "at once", test)
	t.Run("once the marks are saved again", func(t *testing.T) {
		test(t, func(r *recorded, recording feed.Recording, opts verify.Options) *verify.Result {
			r.steps(recording, opts)
			return r.run(recording, opts)
		})
	})
}

func TestAWholeLogMakesUpForWhatAnEarlierReleaseForgot(t *testing.T) {
	t.Parallel()
	for bug, want := range map[string]verify.Verdict{"": verify.Pass, "changed by the reader": verify.Fail, "of an invented life": verify.Fail} {
		togetherAndApart(t, bug, func(t *testing.T, run checking) {
			r := simulate(t, "relay", bug)
			run(r, r.recording(), following)
			r.forgetSendings(relaySender)
			if got := run(r, r.recording(), defaults); got.Result != want {
				t.Error(got)
			}
		})
	}
}

func TestAReplayNamesAnUnsentLetterFromBeforeTheMarks(t *testing.T) {
	t.Parallel()
	r := simulate(t, "relay", "changed by the reader")
	want := r.expect(defaults, verify.Fail, "did not").FirstBad
	r.expect(verify.Options{Follow: true, Groups: []int{1}}, verify.Pass)
	if got := r.expect(defaults, verify.Fail).FirstBad; got.Event != want.Event || got.Reason != want.Reason {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestALetterFromALostTailStaysAGap(t *testing.T) {
	t.Parallel()
	togetherAndApart(t, "wipe", func(t *testing.T, run checking) {
		r, before := simulate(t, "relay-wipe"), simulate(t, "relay-before")
		k := keeperOf(r, relaySender)
		k.add(before, relaySender, before.clockAt(relaySender, 0.5), mirror.Sealed)
		k.add(r, relaySender, whole, mirror.Unavailable)
		first := run(r, k.alone(r), following)
		check(os.RemoveAll(r.DataDir(0)))
		for _, got := range []*verify.Result{first, run(r, r.recording(), defaults)} {
			if got.Result != verify.Gaps || len(got.Gaps) != 1 || !strings.Contains(got.Gaps[0].Reason, "of node 3, which is not recorded") {
				t.Error(got)
			}
		}
	})
}

// The sender's machine is gone. One copy has the start of its life, and another the end.
func TestLettersFromBetweenTwoPartsAreNotUnsent(t *testing.T) {
	t.Parallel()
	for bug, wants := range map[string][2]verify.Verdict{"": {verify.Pass, verify.Gaps}, "changed by the reader": {verify.Fail, verify.Fail}} {
		r := simulate(t, "relay-long", bug)
		k := newKeeper(t)
		k.add(r, relaySender, r.clockAt(relaySender, 0.1), mirror.Sealed)
		r.expect(verify.Options{Follow: true, Groups: []int{1}}, verify.Pass)
		late := k.add(r, relaySender, whole, mirror.Sealed)
		checkpoints := must(record.List(os.DirFS(late.dir))).Checkpoints
		late.dropSegments(checkpoints[0].Position)
		check(os.RemoveAll(r.DataDir(relaySender)))
		if got := r.run(k.beside(r), defaults); got.Result != wants[0] || got.CheckedBefore == 0 {
			t.Errorf("%q, with marks: %v", bug, got)
		}
		r.forget()
		if got := r.run(k.beside(r), defaults); got.Result != wants[1] {
			t.Errorf("%q, without marks: %v", bug, got)
		}
	}
}

// steps runs a checker for 100 s of its own time. final is nil unless it ends by itself.
func (r *recorded) steps(recording feed.Recording, opts verify.Options) (final, sofar *verify.Result) {
	now := time.Now()
	opts.Follow, opts.Endless = true, true
	opts.Now = func() time.Time { return now }
	opts.Report = func(result *verify.Result) { sofar = result }
	c := must(verify.NewCheck(r.open(), recording, opts))
	defer c.Close()
	for step := 0; step < 100 && final == nil; step++ {
		var err error
		final, _, err = c.Step(r.t.Context())
		check(err)
		now = now.Add(time.Second)
	}
	return final, sofar
}

// A cluster's checker reports a failure only as it ends.
func TestACheckerEndsAtAForgedLetter(t *testing.T) {
	t.Parallel()
	for bug, patience := range map[string]time.Duration{"changed by the reader": time.Hour, "of an invented life": 10 * time.Second} {
		r := simulate(t, "relay", bug)
		if final, sofar := r.steps(r.recording(), verify.Options{Patience: patience}); final == nil || !isUnsent(final) {
			t.Errorf("%s: got %v\nafter %v", bug, final, sofar)
		}
	}
}

func TestOnlyAnAcknowledgementForgivesAnUnsentLetter(t *testing.T) {
	t.Parallel()
	for skip, want := range map[verify.Skip]verify.Verdict{verify.SkipBacklog: verify.Fail, verify.SkipFailure: verify.Gaps} {
		r := simulate(t, "relay", "changed by the reader")
		r.expect(following, verify.Fail, unsent)
		for _, reader := range r.Group(0) {
			check(os.RemoveAll(r.DataDir(reader.Host)))
		}
		if final, sofar := r.steps(r.recording(), verify.Options{Skip: skip}); cmp.Or(final, sofar).Result != want {
			t.Errorf("skip %d: %v", skip, cmp.Or(final, sofar))
		}
	}
}

func TestTheLettersOfAReplacementWhileTheOldMachineRunsOn(t *testing.T) {
	t.Parallel()
	r := simulate(t, "relay-wipe")
	k := keeperOf(r, relaySender)
	fenced := k.add(simulate(t, "relay-fenced-before"), relaySender, whole, mirror.Live)
	// The reader has met the new machine, or does not answer.
	for _, generation := range []int{2, 0} {
		recording := k.alone(r)
		recording.Generation = func(int, int) int { return generation }
		final, meanwhile := r.steps(recording, verify.Options{Patience: 10 * time.Second})
		if final != nil {
			t.Fatal(final)
		}
		joined := r.reportsApart(recording)
		joined.SettleLetters(recording.Generation)
		for _, got := range []*verify.Result{meanwhile, joined} {
			if got.Result != verify.Gaps {
				t.Errorf("generation %d: %v", generation, got)
			}
		}
		r.forget()
	}
	k.add(r, relaySender, whole, mirror.Unavailable)
	fenced.grow(whole, mirror.Sealed)
	if got := r.run(k.alone(r), following); got.Result != verify.Pass || len(got.LostTails) != 1 {
		t.Fatal(got)
	}
}

// reportsApart merges what a checker of each of two groups reports before it would ask anybody.
func (r *recorded) reportsApart(recording feed.Recording) *verify.Result {
	var parts [2]verify.Result
	for group := range parts {
		recording.Marks = ""
		_, sofar := r.steps(recording, verify.Options{Groups: []int{group}, Patience: time.Hour})
		check(json.Unmarshal(must(json.Marshal(sofar)), &parts[group]))
	}
	return verify.Merge(&parts[0], &parts[1])
}

func TestAnInventedLifeFailsWhileItsSendersStreamGoesOn(t *testing.T) {
	t.Parallel()
	r := simulate(t, "relay", "of an invented life")
	want := r.expect(defaults, verify.Fail, unsent).FirstBad
	k := newKeeper(t)
	for host := range r.Hosts {
		k.add(r, host, whole, mirror.Live)
	}
	recording := k.alone(r)
	joined := r.reportsApart(recording)
	if joined.Result != verify.Gaps {
		t.Errorf("before the reader has been asked: %v", joined)
	}
	joined.SettleLetters(recording.Generation)
	final, sofar := r.steps(recording, defaults)
	if final == nil {
		t.Fatalf("the checker goes on: %v", sofar)
	}
	for _, got := range []*verify.Result{joined, final} {
		if !isUnsent(got) || got.FirstBad.Node != want.Node || got.FirstBad.Event != want.Event {
			t.Errorf("got %v\nwant %v", got, want)
		}
	}
}
