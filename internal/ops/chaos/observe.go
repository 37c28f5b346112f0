package chaos

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"instep/internal/checker/coverage"
	"instep/internal/ops/live"
	"instep/internal/ops/load"
	"instep/internal/ops/sequential"
	"instep/internal/ops/subject"
	"instep/internal/ops/workload"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

const (
	// replyTimeout is longer than a node usually holds a request, so that its refusals are seen too.
	replyTimeout = 1500 * time.Millisecond
	// portDeadline is how long a port lets a slow node take over a request.
	portDeadline = 30 * time.Second
	// hastyTimeout is shorter than any election.
	hastyTimeout = 100 * time.Millisecond
	// settleTime is how long clients go on as they were after the last fault. One that then waits for an earlier
	// reply still has a second in which to send.
	settleTime = replyTimeout + time.Second
	// They also need a second's answers in that time, up to settleAnswers, and a run with under fewestAnswers gets no pass.
	settleAnswers, fewestAnswers = 300, 10
	// bulk is the bytes that clients may at first spend on large values.
	bulk = 16 << 20
	// Without keys, the whole history of a group is one search. Each client of a node that fails leaves an
	// unknown outcome in it, and the state may grow with each request.
	keylessClients, keylessRequests = 3, 15_000
)

// observer uses a cluster while something breaks it, and judges what its clients saw.
type observer struct {
	Options
	report *Report
	// patience is how long the final read waits for a group.
	patience time.Duration
	// outside is for faults that are someone else's. They may strike any groups at once, beside other loads.
	// Each group then has Clients of its own, the load is even and has its own keys, and the recording is not read.
	outside bool
}

// clients follows the options, as far as the history can then be judged whole.
func (o *observer) clients() live.Options {
	const fewestOfGroup, pipeline = 4, 4
	t := o.Target
	w := workload.Options{Count: o.Clients, Pipeline: 1, Timeout: replyTimeout, Bulk: bulk, TimeOfDay: time.Now}
	rate := o.Rate / float64(t.Groups)
	if !o.outside {
		w.Count = max(o.Clients/t.Groups, min(o.Clients, fewestOfGroup))
		w.Deadline = portDeadline
	}
	if o.Target.HasKeys() {
		w.Pipeline = pipeline
		w.Haste = hastyTimeout
		w.Pairs = true
		rate /= (1 + pipeline) / 2.0
	} else {
		w.Sparing = true
		w.Count = min(w.Count, keylessClients)
		rate = min(rate, keylessRequests/(o.Duration+longestFault).Seconds())
	}
	w.Pause = time.Duration(float64(w.Count*len(t.Description.Ports)) / rate * float64(time.Second))
	use := live.Options{Options: w, Seed: o.Seed, Patience: o.patience}
	if !o.outside {
		use.Calm, use.CalmAnswers = settleTime, max(fewestAnswers, int(min(rate, settleAnswers)))
	}
	return use
}

// newLoad prepares a load to run beside the clients. It gives nil if the design cannot take one.
func (o *observer) newLoad(ctx context.Context) (*load.Generator, error) {
	c := o.Target.Cluster
	if !o.Target.HasKeys() || !load.Fits(o.Target.Description.Ports[0].Declared.Commands) {
		return nil, nil
	}
	options := load.Options{Keys: o.LoadKeys, Skew: 0.99, ValueSize: 100, Threads: 1 + int(o.LoadRate/200_000), Machines: 1, Timeout: o.Timeout}
	if o.outside {
		options.Skew = 0
		options.Private = true
	}
	if err := options.AimAt(c); err != nil {
		return nil, err
	}
	generator, err := load.New(ctx, options)
	if err == nil && len(generator.Topology.Groups) != c.Groups {
		return nil, fmt.Errorf("the cluster at these addresses has %d groups, and not %d",
			len(generator.Topology.Groups), c.Groups)
	}
	return generator, err
}

// observe runs the clients until faults returns, and puts the verdict in the report.
// A violation that faults returns is part of the verdict.
func (o *observer) observe(ctx context.Context, faults func(context.Context) error) error {
	r := o.report
	generator, err := o.newLoad(ctx)
	if err != nil {
		return err
	}
	var ledgers *load.Generator
	if o.Transfers {
		if ledgers, err = load.NewForLedgers(ctx, o.Target.Cluster); err != nil {
			return err
		}
	}
	r.Start = time.Now()
	ending := context.WithoutCancel(ctx)
	using, stop := context.WithCancel(ending)
	striking, endFaults := context.WithCancel(ending)
	var seen *live.Report
	var clients sync.WaitGroup
	var clientsErr, loadErr error
	clients.Go(func() {
		seen, clientsErr = o.Target.Use(striking, o.clients())
	})
	if generator != nil {
		shape := load.Shape{Rate: o.LoadRate, Writes: 0.21, Connections: max(2*o.Target.Groups, 8), Pipeline: 256,
			Batch: time.Millisecond, Duration: o.Duration + 24*time.Hour, Seed: o.Seed}
		clients.Go(func() { r.Load, loadErr = generator.Run(using, shape) })
	}
	if ledgers != nil {
		clients.Go(func() {
			r.Transfers = ledgers.RunLedgers(using, load.Ledgers{Rate: o.Rate, Seed: o.Seed, Patience: o.patience})
		})
	}
	broken := faults(ctx)
	endFaults()
	if !o.outside {
		time.Sleep(settleTime)
	}
	stop()
	r.Seconds = time.Since(r.Start).Seconds()
	clients.Wait()
	if _, ours := errors.AsType[violation](broken); clientsErr != nil || loadErr != nil || broken != nil && !ours {
		return errors.Join(broken, clientsErr, loadErr)
	} else if broken != nil {
		r.fail(broken)
	}
	if generator != nil && seen.Unread == nil {
		loadErr = generator.ReadBack(ending, r.Load)
	}
	r.addTransfers()
	o.judgeService(seen)
	return errors.Join(loadErr, o.judgeHistory(ending, seen))
}

// judgeService reports what is wrong whatever the specification says.
func (o *observer) judgeService(seen *live.Report) {
	r := o.report
	r.loaded = r.Load != nil
	if !r.loaded {
		r.Load = seen.Report
	} else if r.Load.Wrong > 0 || r.Load.Errors > 0 {
		r.fail(fmt.Errorf("the load got %d wrong answers and %d errors", r.Load.Wrong, r.Load.Errors))
	}
	if seen.Broken != nil {
		r.fail(seen.Broken)
	}
	unread := fmt.Errorf("at the end, the state of groups %v could not be read back", seen.Unread)
	if seen.Unread != nil && o.outside {
		r.leaveOpen(unread.Error())
	} else if seen.Unread != nil {
		r.fail(unread)
	}
	if seen.Unanswered > 0 {
		r.leaveOpen(fmt.Sprintf("%d groups answered no request", seen.Unanswered))
	}
	r.tabulate()
}

// judgeHistory holds the attempts against the design's specification, and says what they reached.
func (o *observer) judgeHistory(ctx context.Context, seen *live.Report) (err error) {
	attempts := seen.Attempts
	r := o.report
	t := o.Target
	o.Progress("checking %d attempts", len(attempts))
	var verdict sequential.Verdict
	if t.Specification != nil {
		verdict, err = t.Specification.Judge(sequential.History{Attempts: attempts},
			runtime.GOMAXPROCS(0))
		if err != nil {
			return err
		}
	}
	r.Reach = t.NewReach()
	r.MayDisable = o.outside
	r.record(attempts, verdict)
	r.Surplus.Add(seen.Surplus)
	var entered *coverage.Tally
	if !o.outside && r.Result != fail {
		r.calm = subject.Calm{From: seen.CalmFrom, Patience: replyTimeout, MayStall: true}
		if dropped := t.Dropped(attempts, verdict, r.calm); dropped != "" {
			r.leaveOpen(dropped)
		} else if seen.CalmAnswers < fewestAnswers {
			r.leaveOpen(fmt.Sprintf("only %d requests were answered after the last fault, which cannot show whether the design drops some", seen.CalmAnswers))
		}
		entered, err = o.replay(ctx)
		if err != nil {
			return err
		}
	}
	lacks, err := t.Conclude(r.Reach, entered)
	for _, reason := range lacks {
		r.leaveOpen(reason)
	}
	return err
}

// replay finds the branches that the cluster's recording takes, for as long as a recovery may last.
// It gives nil if the recording does not fit the design.
func (o *observer) replay(ctx context.Context) (*coverage.Tally, error) {
	t := o.Target
	o.Progress("reading the recording for its branches")
	design, err := verify.Open(t.Project.Module, t.Replicas)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, o.Recovery)
	defer cancel()
	entered := new(coverage.Tally)
	result, err := verify.Run(ctx, design, feed.OfCluster(t.Cluster),
		verify.Options{Foreign: true, SkipMacros: true, Entered: entered.Enter})
	switch {
	case ctx.Err() != nil:
	case err != nil:
		o.report.leaveOpen("the recording could not be read for its branches: " + err.Error())
		return nil, nil
	case result.FirstBad != nil:
		o.report.fail(fmt.Errorf("the recording does not fit the design: %v", result.FirstBad))
		return nil, nil
	case result.Unjudged() != "":
		o.report.leaveOpen(result.Unjudged())
	}
	return entered, nil
}
