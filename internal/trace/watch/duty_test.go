package watch

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

func TestOnlyANewGapBesideASilentHostIsHeldBackAndNotForLong(t *testing.T) {
	d := dutyOf(t, 0)
	d.report = &verdict.Report{Findings: verdict.Findings{Result: verdict.Gaps, Gaps: 1}}
	for _, step := range []struct {
		what, result string
		gaps, silent int
		after        time.Duration
		held         bool
	}{
		{"an old gap", verdict.Gaps, 1, 1, 0, false},
		{"a new gap, with all hosts there", verdict.Gaps, 2, 0, 0, false},
		{"a failure", verdict.Fail, 2, 1, 0, false},
		{"a new gap", verdict.Gaps, 2, 1, 0, true},
		{"a new gap that has lasted", verdict.Gaps, 2, 1, returnTime, false},
		{"its end", verdict.Gaps, 1, 0, 0, false},
		{"the next", verdict.Gaps, 2, 1, 0, true},
	} {
		if step.after > 0 {
			d.doubted = d.doubted.Add(-step.after)
		}
		u := &update{Findings: verdict.Findings{Result: step.result, Gaps: step.gaps}, Silent: make([]int, step.silent)}
		if d.isPremature(u) != step.held {
			t.Errorf("%s should be held back: %t", step.what, step.held)
		}
	}
}

func TestAReplacedMachineIsCalledAtItsNewAddressAtOnce(t *testing.T) {
	d := dutyOf(t, 0)
	succeed := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	succeed(d.Save())
	var err error
	d.Cluster, err = deploy.Load(d.Dir)
	succeed(errors.Join(err, d.refreshClient()))
	first := d.client
	if succeed(d.refreshClient()); d.client != first {
		t.Error("an unchanged file made a new client")
	}
	next, err := d.Replace("m1", "192.0.2.9")
	succeed(err)
	if succeed(errors.Join(next.Save(), d.refreshClient())); d.client == first {
		t.Error("the client still has the old address")
	}
}

func TestOnlyHostsThatFailedToAnswerAreCalledUnreachable(t *testing.T) {
	share := verdict.Share{Hosts: []int{0, 1, 2, 3, 4}}
	for _, c := range []struct {
		silent, down int
		want         string
	}{
		{2, 2, ""},
		{5, 0, "the checker is fetching the recordings of 5 of its 5 hosts"},
		{5, 1, "the checker is fetching the recordings of 4 of its 5 hosts"},
		{5, 3, "the checker cannot reach 3 of its 5 hosts"},
	} {
		u := &update{Silent: share.Hosts[:c.silent]}
		if u.explainSilence(share, func(host int) bool { return host < c.down }); u.Problem != c.want {
			t.Errorf("with %d silent and %d down: %q", c.silent, c.down, u.Problem)
		}
	}
}

func TestAWorkerEndsOnceItsProgramIsReplaced(t *testing.T) {
	d := dutyOf(t, 0)
	d.report = new(verdict.Report)
	if err := errors.Join(os.MkdirAll(filepath.Dir(d.Tool()), 0o700), deploy.WriteFile(d.Tool(), []byte("#!/bin/sh\nexec sleep 60\n"), 0o700)); err != nil {
		t.Fatal(err)
	}
	d.start()
	defer d.stopWorker()
	if d.collect(t.Context()); d.worker.Load() == nil {
		t.Fatalf("the worker does not run: %s", d.report.Problem)
	}
	if err := os.Chtimes(d.Tool(), time.Time{}, time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if d.collect(t.Context()); d.worker.Load() != nil || d.report.Problem != "" {
		t.Errorf("the worker was not stopped quietly: %q", d.report.Problem)
	}
}

func TestOnlyAnEarlierReleasesUnsentLetterIsJudgedAgain(t *testing.T) {
	const unsent = "node 4, event 9: no group sent this letter: event 7 of node 1 did not"
	for name, c := range map[string]struct {
		found verdict.Findings
		want  string
	}{
		"of 0.5.0":        {verdict.Findings{FirstBad: unsent}, verdict.None},
		"of this release": {verdict.Findings{FirstBad: unsent, RecallsLetters: true}, verdict.Fail},
		"another failure": {verdict.Findings{FirstBad: "node 4, event 9: the assertion is false"}, verdict.Fail},
	} {
		d := dutyOf(t, 0)
		d.log = slog.New(slog.DiscardHandler)
		c.found.Result = verdict.Fail
		failed := verdict.Report{Share: d.share.ID, Findings: c.found, Marks: []byte("{}")}
		d.rival = new(failed)
		if err := d.takeOver(t.Context()); err != nil {
			t.Fatal(err)
		}
		_, err := os.Stat(marksFile(d.Cluster, d.name, d.share.ID))
		isAgain := c.want == verdict.None
		if d.report.Result != c.want || d.report.Skips || isAgain && (err == nil || !d.report.Supersedes(&failed)) {
			t.Errorf("%s: the check goes on from %+v, and its marks give %v", name, d.report, err)
		}
	}
}
