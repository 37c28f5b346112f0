package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/chaos/history"
	"instep/internal/ops/load"
)

// searchTime bounds Porcupine on one hash tag.
const searchTime = time.Minute

// observer uses a cluster while something breaks it, and judges what its clients saw.
type observer struct {
	Options
	report *Report
	// patience is how long the final read waits for a group.
	patience time.Duration
	// anyGroup is for faults that may strike any groups at once, beside other loads. Each group
	// then has Clients of its own, and the load is even and has its own keys.
	anyGroup bool

	recorder *recorder
	unread   error // set if the final read missed some keys
}

// observe runs the clients until faults returns, reads every key, and puts the verdict in the report.
// A violation that faults returns is part of the verdict.
func (o *observer) observe(ctx context.Context, c *deploy.Cluster, faults func(context.Context) error) error {
	if o.Target != nil {
		return o.observeDescribed(ctx, faults)
	}
	options := load.Options{Keys: o.LoadKeys, Skew: 0.99, ValueSize: 100, Threads: 1 + int(o.LoadRate/200_000), Machines: 1, Timeout: o.Timeout}
	count := o.Clients
	if o.anyGroup {
		options.Skew = 0
		options.Private = true
		count = o.Clients * c.Groups
	}
	if err := options.AimAt(c); err != nil {
		return err
	}
	generator, err := load.New(ctx, options)
	if err != nil {
		return err
	} else if groups := len(generator.Topology.Groups); groups != c.Groups {
		return fmt.Errorf("the cluster at these addresses has %d groups, and %s has %d", groups, deploy.FileName, c.Groups)
	}
	o.report.Start = time.Now()
	o.recorder = newRecorder(generator, o.report.Start)
	using, stop := context.WithCancel(context.WithoutCancel(ctx))
	var clients sync.WaitGroup
	var loadErr error
	for id := range count {
		client := o.recorder.newClient(o.Seed, id)
		pick := client.roam
		if o.anyGroup {
			pick = func() int { return id / o.Clients }
		}
		clients.Go(func() { client.run(using, o.Rate/float64(count), pick) })
	}
	clients.Go(func() {
		o.report.Load, loadErr = generator.Run(using, load.Shape{Rate: o.LoadRate, Writes: 0.21, Connections: max(2*c.Groups, 8), Pipeline: 256,
			Batch: time.Millisecond, Duration: o.Duration + 24*time.Hour, Seed: o.Seed})
	})
	err = faults(ctx)
	stop()
	clients.Wait()
	o.report.Seconds = time.Since(o.report.Start).Seconds()
	if _, ours := errors.AsType[violation](err); loadErr != nil || err != nil && !ours {
		return errors.Join(err, loadErr)
	}
	o.Progress("reading back, and checking %d attempts", o.recorder.count())
	o.readBack()
	if o.unread == nil {
		loadErr = generator.ReadBack(context.WithoutCancel(ctx), o.report.Load)
	}
	o.report.Attempts = o.recorder.attempts
	o.report.judge(history.Check(o.recorder.attempts, searchTime), errors.Join(err, o.recorder.malformed))
	return loadErr
}

// readBack reads the keys of every tag, in all groups at once.
func (o *observer) readBack() {
	tags := make([][]*tag, len(o.recorder.topology.Groups))
	for _, t := range o.recorder.all {
		tags[t.group] = append(tags[t.group], t)
	}
	missed := make([]int, len(tags))
	var readers sync.WaitGroup
	for group := range tags {
		readers.Go(func() { missed[group] = o.recorder.newClient(o.Seed, 0).readBack(tags[group], o.patience) })
	}
	readers.Wait()
	var silent []int
	for group, n := range missed {
		if n > 0 {
			silent = append(silent, group)
		}
	}
	if silent != nil {
		o.unread = fmt.Errorf("the keys of groups %v could not be read back", silent)
	}
}
