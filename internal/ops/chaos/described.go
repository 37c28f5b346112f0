package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/sim"
	"instep/internal/ops/chaos/history"
	"instep/internal/ops/live"
	"instep/internal/ops/workload"
)

// This file is for a design other than the store: its clients and its faults follow from its description.

// settleTime is how long such clients go on after the last fault, in place of a final read.
const settleTime = time.Second

// claimed gives the names of the faults that the design's checks allow.
func claimed(t *live.Target) (names []string, err error) {
	claims, err := t.Claims()
	for _, k := range kinds {
		// To cut links, every host is restarted.
		if slices.Contains(claims.Faults, k.like) && (!k.links || slices.Contains(claims.Faults, sim.Stop)) {
			names = append(names, k.name)
		}
	}
	return names, err
}

// describedClients follows the options, as far as the history can then be judged whole.
func (o *observer) describedClients() workload.Options {
	// Each client of a node that fails leaves an unknown outcome, and without keys those all bear on one search.
	const fewClients = 3
	t := o.Target
	count := o.Clients
	rate := o.Rate / float64(t.Groups)
	if !o.anyGroup {
		count = max(o.Clients/t.Groups, 1)
	}
	if t.Specification != nil && t.Specification.Capacity() > 0 {
		count = min(count, fewClients)
		rate = min(rate, float64(t.Specification.Capacity())/2/(o.Duration+longestFault).Seconds())
	}
	pause := float64(count*len(t.Description.Ports)) / rate
	return workload.Options{Count: count, Pipeline: 1, Pause: time.Duration(pause * float64(time.Second)), Timeout: replyTimeout}
}

// observeDescribed is observe with the clients of package workload.
func (o *observer) observeDescribed(ctx context.Context, faults func(context.Context) error) error {
	t := o.Target
	options := live.Options{Seed: o.Seed, Keep: true, Options: o.describedClients()}
	o.report.Start = time.Now()
	using, stop := context.WithCancel(context.WithoutCancel(ctx))
	var seen *live.Report
	used := make(chan error, 1)
	go func() {
		var err error
		seen, err = t.Use(using, options)
		used <- err
	}()
	broken := faults(ctx)
	if !o.anyGroup {
		time.Sleep(settleTime)
	}
	stop()
	err := <-used
	if _, ours := errors.AsType[violation](broken); err != nil || broken != nil && !ours {
		return errors.Join(broken, err)
	}
	o.report.Seconds = time.Since(o.report.Start).Seconds()
	o.report.Load = seen.Report
	o.report.Requests = seen.Attempts
	o.Progress("checking %d attempts", len(seen.Attempts))
	verdict, err := o.judgeRequests()
	o.report.judge(verdict, broken)
	if o.report.Result == "pass" || seen.Result == "fail" {
		o.report.Result = seen.Result
	}
	return err
}

// judgeRequests holds the history against the design's specification, if it has one.
func (o *observer) judgeRequests() (history.Verdict, error) {
	v := history.Verdict{Result: "pass", Attempts: len(o.report.Requests)}
	if spec := o.Target.Specification; spec == nil {
		o.report.Unjudged = true
	} else if found, err := spec.Judge(o.report.Requests, o.Target.Cluster); err != nil {
		return v, err
	} else if found.Reason != "" {
		v.Result = "fail"
		v.Reason = found.Reason
	} else if found.Judged < found.Answered {
		v.Result = "incomplete"
		v.Reason = fmt.Sprintf("%d of %d answers were judged; the rest came after too many requests or unknown outcomes on one key. A `key` in the specification, or a lower --rate, helps",
			found.Judged, found.Answered)
	}
	for _, a := range o.report.Requests {
		*[]*int{workload.Answered: &v.Answered, workload.Refused: &v.Refused, workload.Unknown: &v.Unknown}[a.Outcome]++
	}
	return v, nil
}
