// Package simulate tests any design on the simulator. Each seed runs in a process of its own,
// which is package trial linked with the compiled design. This package judges what that leaves:
// a step that failed, the clients' history, the recording and the design's invariants.
package simulate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing/fstest"
	"time"

	"golang.org/x/sync/errgroup"

	"instep/internal/checker/coverage"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/internal/front/diag"
	"instep/internal/ops/sequential"
	"instep/internal/ops/simulate/trial"
	"instep/internal/ops/subject"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

const (
	// patience is the real time after which a seed is given up.
	patience = 2 * time.Minute
	// progressEvery is the time between lines of progress.
	progressEvery = 5 * time.Second
)

// Options says what to run.
type Options struct {
	// First is the first seed, and Seeds their number.
	First, Seeds uint64
	// Groups is how many to run. The default is one.
	Groups int
	// Faults, unless nil, replaces the kinds that the design's checks allow.
	Faults []sim.Fault
	// Extremes lets about half of the seeds send extreme values.
	Extremes bool
	// SkipInvariants names invariants that hold only within a model's bounds.
	SkipInvariants []string
	// SkipMacros leaves out the design's own mapping macros, as verify can.
	SkipMacros bool
	Workers    int // 0 means one for each core
	Progress   func(format string, args ...any)
}

// batch is a range of seeds under way.
type batch struct {
	Options
	*subject.Subject
	binary  string
	claims  subject.Claims
	scopes  []*scope // the first is the design as it is deployed
	cluster *deploy.Cluster
	entered coverage.Tally

	mu       sync.Mutex
	report   *Report
	finished map[uint64]*seedResult // that the report does not have yet
	next     uint64                 // the seed to run next
	end      uint64                 // the first seed that need not run
	shown    time.Time
}

// Run runs seeds until one fails. The report has the lowest that does, however many run at once.
func Run(ctx context.Context, s *subject.Subject, o Options) (*Report, error) {
	b := &batch{Options: o, Subject: s, finished: map[uint64]*seedResult{}, next: o.First, end: o.First + o.Seeds, shown: time.Now()}
	if err := b.prepare(ctx); err != nil {
		return nil, err
	}
	workers, working := errgroup.WithContext(ctx)
	for range min(uint64(cmp.Or(o.Workers, runtime.GOMAXPROCS(0))), o.Seeds) {
		workers.Go(func() error { return b.work(working) })
	}
	if err := workers.Wait(); ctx.Err() != nil {
		b.report.leaveOpen("it was interrupted")
	} else if err != nil {
		return nil, err
	}
	b.report.dropUnmetInvariants()
	lacks, err := s.Conclude(b.report.Reach, &b.entered)
	for _, reason := range lacks {
		b.report.leaveOpen(reason)
	}
	return b.report, err
}

// prepare chooses the faults and the invariants, and compiles the design.
func (b *batch) prepare(ctx context.Context) error {
	for _, r := range b.Built.Compiled().Layout.Resources {
		if r.Settings.Kind == "external" {
			return diag.Errorf(r.Var.Pos, "%s is an external resource, which only an embedding program can supply, so the design cannot be simulated", r.Var.Short)
		}
	}
	claims, err := b.Claims()
	if err != nil {
		return err
	}
	b.claims = claims
	if b.Faults == nil {
		b.Faults = claims.Faults
	}
	b.report = &Report{Result: Pass, Design: b.Built.Schema.Design, Faults: map[sim.Fault]int{},
		Reach: b.NewReach(), Invariants: slices.Clone(b.Project.Invariants), Temporal: claims.Temporal}
	if err := b.chooseInvariants(); err != nil {
		return err
	}
	plan := deploy.Plan{Groups: max(b.Groups, 1), Replicas: len(b.Built.Schema.Nodes), Layout: deploy.NodeLayout, Port: deploy.DefaultPort, Ports: len(b.Description.Ports)}
	b.cluster, err = deploy.Place(plan)
	if err != nil {
		return err
	}
	b.cluster.ID = "simulated"
	b.cluster.Secret = "secret"
	b.binary, err = b.Built.Simulator(ctx, b.Progress)
	return err
}

// work runs seeds for as long as any is left.
func (b *batch) work(ctx context.Context) error {
	sources, err := b.openSources() // only one goroutine may use them
	if err != nil {
		return err
	}
	for {
		seed, ok := b.take()
		if !ok {
			return nil
		}
		result, err := b.runSeed(ctx, sources, seed)
		err = cmp.Or(ctx.Err(), err)
		if err != nil {
			return err
		}
		b.finish(seed, result)
	}
}

func (b *batch) take() (seed uint64, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next >= b.end {
		return 0, false
	}
	b.next++
	return b.next - 1, true
}

// finish adds results to the report, in the order of their seeds.
func (b *batch) finish(seed uint64, result *seedResult) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finished[seed] = result
	if result.failure != nil {
		b.end = min(b.end, seed+1)
	}
	for due := b.First + b.report.Seeds; due < b.end && b.finished[due] != nil; due++ {
		b.report.add(due, b.finished[due])
		delete(b.finished, due)
	}
	if time.Since(b.shown) >= progressEvery {
		b.shown = time.Now()
		b.Progress("%d of %d seeds", b.report.Seeds, b.Seeds)
	}
}

// runSeed runs one seed, and judges it. An error says that it could not be judged.
func (b *batch) runSeed(ctx context.Context, sources []*verify.Design, seed uint64) (*seedResult, error) {
	outcome, err := b.launch(ctx, seed)
	if errors.Is(err, context.DeadlineExceeded) {
		return &seedResult{unjudged: fmt.Sprintf("seed %d did not end within %v; a step may never finish", seed, patience)}, nil
	} else if err != nil {
		return nil, err
	}
	result := &seedResult{faults: outcome.Faults, attempts: outcome.Attempts, surplus: outcome.Surplus}
	if err := b.judge(ctx, sources, outcome, result); err != nil {
		return nil, fmt.Errorf("seed %d: %w", seed, err)
	}
	if b.Seeds == 1 {
		result.story = tell(outcome.Story, outcome.Attempts)
	}
	if result.failure != nil {
		result.failure.Extremes = outcome.Extremes
	}
	return result, nil
}

// launch runs a seed's process. If that dies, its last words are the outcome's failure.
func (b *batch) launch(ctx context.Context, seed uint64) (*trial.Outcome, error) {
	var plan, written, said bytes.Buffer
	err := gob.NewEncoder(&plan).Encode(trial.Plan{Seed: seed, Cluster: b.cluster, Description: b.Description,
		Faults: b.Faults, Extremes: b.Extremes, Sparing: !b.HasKeys()})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, b.binary)
	cmd.Env = append(cmd.Environ(), "GOMAXPROCS=2", "GOTRACEBACK=none")
	cmd.Stdin = &plan
	cmd.Stdout = &written
	cmd.Stderr = &said
	err = cmd.Run()
	if _, died := errors.AsType[*exec.ExitError](err); died && ctx.Err() == nil {
		words := said.String()
		return &trial.Outcome{Failure: fmt.Sprintf("the nodes' process died (%v): %s", err, strings.TrimSpace(words[max(0, len(words)-500):]))}, nil
	} else if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	outcome := new(trial.Outcome)
	return outcome, gob.NewDecoder(&written).Decode(outcome)
}

// judge looks for the first thing that is wrong with an outcome.
func (b *batch) judge(ctx context.Context, sources []*verify.Design, outcome *trial.Outcome, result *seedResult) error {
	if b.Specification != nil {
		history := sequential.History{Attempts: outcome.Attempts, Complete: true, Groups: b.cluster.Groups,
			ClocksLag: outcome.Faults[sim.ClockBehind] > 0}
		verdict, err := b.Specification.Judge(history, 1)
		if err != nil {
			return err
		}
		result.verdict = verdict
		result.dropped = b.Dropped(outcome.Attempts, verdict, subject.Calm{From: outcome.CalmFrom, Patience: outcome.Patience})
		if verdict.Reason != "" {
			result.failure = &Failure{Kind: "history", Reason: verdict.Reason, Story: lastOf(outcome.Story, verdict.Bad, verdict.Bad[len(verdict.Bad)-1].Call)}
			if verdict.CodeFails {
				result.failure.Pos = positionIn(verdict.Reason)
				result.failure.codeFails = true
			}
			return nil
		}
	}
	if outcome.Failure != "" {
		result.failure = &Failure{Kind: "step", Pos: positionIn(outcome.Failure), Reason: outcome.Failure, Story: lastOf(outcome.Story, outcome.Attempts, forever)}
		return nil
	}
	recording := feed.OfCluster(b.cluster)
	for id, disk := range outcome.Disks {
		host := &recording.Hosts[id]
		host.Dir = folderOf(disk)
		host.Witness = func() []byte { return disk.Witness }
	}
	recording.Marks = ""
	for i, s := range b.scopes {
		options := verify.Options{Workers: 1, Losses: append([]int{}, outcome.Losses...), SkipMacros: b.SkipMacros, Revives: true}
		for _, invariant := range s.invariants {
			if b.claims.Covers(invariant, outcome.Faults) {
				options.Invariants = append(options.Invariants, invariant.Name)
			}
		}
		if i == 0 {
			options.Entered = b.entered.Enter
			options.Invariants = sortedSet(options.Invariants, b.Project.Invariants)
		} else if len(options.Invariants) == 0 || result.failure != nil {
			continue
		}
		checked, err := verify.Run(ctx, sources[i], recording, options)
		if err != nil {
			return err
		}
		result.invariants = append(result.invariants, options.Invariants...)
		result.add(checked)
	}
	return nil
}

// add takes in one check of the seed's recording.
func (result *seedResult) add(checked *verify.Result) {
	result.events = max(result.events, checked.Events)
	result.cuts = max(result.cuts, checked.Cuts)
	for _, gap := range checked.Gaps {
		if gap.Kind == verify.LeftToModel {
			result.leftToModel = append(result.leftToModel, gap.Invariant)
		} else if checked.Result == verify.Gaps {
			result.gaps = true
		}
	}
	result.unjudged = cmp.Or(checked.Unjudged(), result.unjudged)
	if bad := checked.FirstBad; checked.Result == verify.Fail {
		result.failure = &Failure{Kind: "recording", Pos: bad.Pos, Reason: strings.TrimSpace(bad.String()), FirstBad: bad}
		if bad.Layer == verify.LayerInvariant {
			result.failure.Kind = "invariant"
		}
	}
}

func folderOf(disk trial.Disk) fs.FS {
	folder := fstest.MapFS{}
	for name, data := range disk.Files {
		folder[name] = &fstest.MapFile{Data: data}
	}
	return folder
}
