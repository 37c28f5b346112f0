// Package chaos breaks a running cluster from outside,
// while clients use it, and judges what they saw.
//
// Faults come in rounds. A round strikes one group: either all of its hosts, or
// up to a minority of them with one fault each. A node counts as failed until it
// is sure again, so the next round waits for that. Meanwhile the clients of package
// workload use the design, and their history is held against its specification. If it
// has GET and SET, a load checks many more answers more loosely, and times the outages.
//
// Judge runs the same clients on any cluster, and leaves the faults to someone else.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"instep/internal/engine/process/machine"
	"instep/internal/engine/sim"
	"instep/internal/ops/cluster"
	"instep/internal/ops/live"
	"instep/internal/ops/load"
)

// Options describes a run.
type Options struct {
	Duration time.Duration
	Faults   []string // names from Kinds; if empty, those that the design's checks allow
	Seed     uint64
	Clients  int     // that record their history
	Rate     float64 // of those clients together
	LoadRate float64
	LoadKeys int
	// Transfers adds clients that move money between the store's groups, at the same Rate again. Only they test transfers well.
	// It is off because it doubles the requests; turn it on for a store that takes payments. See journal/judging-transfers.md.
	Transfers bool
	// Timeout is the silence after which the load tries another node. Failover times include it.
	Timeout time.Duration
	// Recovery is how long the cluster has to be well again after a round.
	Recovery time.Duration
	// Target is the cluster, and its design.
	Target   *live.Target
	Progress func(format string, args ...any)
}

func (o Options) validate() error {
	if o.Duration <= 0 || o.Clients < 1 || !(o.Rate > 0 && o.LoadRate > 0) {
		return errors.New("the duration, the number of clients and both rates must be positive")
	} else if o.Transfers && (!o.Target.HasKeys() || !load.HasTransfers(o.Target.Description.Ports[0].Declared.Commands)) {
		return errors.New("--transfers is only for a design with the store's GET, SET and FCALL transfer")
	}
	return o.Target.RequireInitialState()
}

const (
	// A fault lasts from no time at all to longer than any election.
	longestFault = 3 * time.Second
	// calm is the time between rounds, in which clients catch up.
	calm = 700 * time.Millisecond
)

// violation is the cluster's failure, as opposed to one of this program.
type violation struct{ error }

type runner struct {
	Options
	folder  *cluster.Folder
	kinds   []kind
	deck    []kind // those not drawn since the last shuffle
	rand    *rand.Rand
	network *network
	report  *Report
}

// Run breaks the cluster for a while and leaves it running. If ctx ends, it undoes the current faults and judges what it has.
func Run(ctx context.Context, o Options) (report *Report, err error) {
	f := o.Target.Folder
	r := &runner{Options: o, folder: f, rand: rand.New(rand.NewPCG(o.Seed, 0)),
		report: &Report{Result: pass, Seed: o.Seed}}
	if err := r.choose(); err != nil {
		return nil, err
	}
	if _, err := r.recover(ctx); err != nil {
		return nil, fmt.Errorf("the cluster must be running and well first: %w", err)
	}
	if slices.ContainsFunc(r.kinds, func(k kind) bool { return k.links }) {
		o.Progress("restarting the hosts with their links through this process")
		through, err := newNetwork(f.Cluster)
		if err != nil {
			return nil, err
		}
		defer through.close()
		defer func() {
			o.Progress("restarting the hosts with their own links")
			if failed := r.reroute(nil); failed != nil && report == nil {
				err = errors.Join(err, failed)
			} else if failed != nil {
				report.fail(failed)
			}
		}()
		if err := r.reroute(through); err != nil {
			return nil, err
		}
	}
	w := observer{Options: o, report: r.report, patience: o.Recovery / 4}
	if err := w.observe(ctx, r.rounds); err != nil {
		return nil, err
	} else if len(r.report.Rounds) == 0 {
		r.report.leaveOpen("the run ended before its first fault")
	}
	return r.report, nil
}

// choose checks the options, and picks the kinds of fault that the cluster has promised to survive.
func (r *runner) choose() (err error) {
	if len(r.Faults) == 0 {
		r.Faults, err = claimed(r.Target)
		if err != nil {
			return err
		} else if len(r.Faults) == 0 {
			return errors.New("the design's checks allow none of the faults; name some with --faults")
		}
	}
	for _, name := range r.Faults {
		if !slices.Contains(Kinds(), name) {
			return fmt.Errorf("there is no fault %q; the faults are %s", name, strings.Join(Kinds(), ", "))
		}
	}
	for _, k := range kinds {
		if slices.Contains(r.Faults, k.name) && (k.whole || r.minority() > 0) {
			r.kinds = append(r.kinds, k)
		}
	}
	switch {
	case !r.folder.Local():
		return errors.New(`the cluster must be on this machine; "instep judge" checks one that spans several, and makes no faults`)
	case len(r.kinds) == 0:
		return fmt.Errorf("a group of %d does not survive the loss of a node; choose kill-group or reboot-group", r.folder.Replicas)
	}
	return r.validate()
}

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

func (r *runner) minority() int { return (r.folder.Replicas - 1) / 2 }

// reroute restarts every host, so that its links go through n, or straight to its peers if n is nil.
func (r *runner) reroute(n *network) error {
	hosts := make([]int, len(r.folder.Hosts))
	for i := range hosts {
		hosts[i] = i
	}
	r.network = n
	if err := errors.Join(r.end(machine.Halt, hosts), r.start(hosts)); err != nil {
		return err
	}
	_, err := r.recover(context.Background())
	return err
}

// recover waits until every group serves and every node is well. A host that is down has died by itself.
func (r *runner) recover(ctx context.Context) (*cluster.Status, error) {
	for deadline := time.Now().Add(r.Recovery); ; {
		s := r.folder.Status(context.WithoutCancel(ctx))
		if i := slices.IndexFunc(s.Nodes, func(n cluster.Node) bool { return n.Role == cluster.RoleDown && n.Pid == 0 }); i >= 0 {
			host := s.Nodes[i].Host
			return nil, violation{fmt.Errorf("host %d is down; the end of %s:\n%s", host, r.folder.LogFile(host), r.folder.LastMessage(host))}
		}
		if err := s.FailedStep(); err != nil {
			return nil, violation{err}
		}
		if s.Serving == s.Groups && !slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return !n.Well() }) {
			return s, nil
		}
		if time.Now().After(deadline) {
			return nil, violation{&cluster.NotReady{Last: s}}
		}
		if err := machine.Sleep(ctx, 50*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

func (r *runner) rounds(ctx context.Context) error {
	for end := time.Now().Add(r.Duration); machine.Sleep(ctx, calm) == nil && (time.Now().Before(end) || len(r.report.Rounds) == 0); {
		status, err := r.recover(ctx)
		if err == nil {
			err = r.round(ctx, status)
		}
		if err != nil && !errors.Is(err, context.Cause(ctx)) {
			return err
		}
	}
	_, err := r.recover(context.WithoutCancel(ctx))
	return err
}

// draw deals the kinds from a shuffled deck, so that a short run has them all.
func (r *runner) draw() kind {
	if len(r.deck) == 0 {
		r.deck = slices.Clone(r.kinds)
		r.rand.Shuffle(len(r.deck), func(i, j int) { r.deck[i], r.deck[j] = r.deck[j], r.deck[i] })
	}
	k := r.deck[0]
	r.deck = r.deck[1:]
	return k
}

// plan draws a round's faults. The first strikes the leader two times in three.
func (r *runner) plan(status *cluster.Status) *Round {
	round := &Round{Group: r.rand.IntN(r.folder.Groups)}
	nodes := status.Group(round.Group)
	r.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.RoleLeader }); r.rand.IntN(3) > 0 && i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	for i := 0; i == 0 || i < r.minority() && r.rand.IntN(2) == 0; i++ {
		k := r.draw()
		victims := nodes[i : i+1]
		if k.whole && i > 0 {
			r.deck = slices.Insert(r.deck, 0, k)
			break
		} else if k.whole {
			victims = nodes
		}
		f := Fault{Kind: k.name, kind: k, AfterMs: i * r.rand.IntN(1500), LastsMs: r.rand.IntN(int(longestFault.Milliseconds()))}
		for _, n := range victims {
			f.Hosts = append(f.Hosts, n.Host)
			f.Leader = f.Leader || n.Role == cluster.RoleLeader
		}
		round.Faults = append(round.Faults, f)
		if k.whole {
			break
		}
	}
	return round
}

func (r *runner) round(ctx context.Context, status *cluster.Status) error {
	round := r.plan(status)
	round.At = time.Now()
	r.report.Rounds = append(r.report.Rounds, round)
	r.Progress("%5.0f s  %v", time.Since(r.report.Start).Seconds(), round)
	errs := make([]error, len(round.Faults))
	var faults sync.WaitGroup
	for i, f := range round.Faults {
		s := &strike{runner: r, ctx: ctx, rand: rand.New(rand.NewPCG(r.rand.Uint64(), 0)), hosts: f.Hosts, lasts: time.Duration(f.LastsMs) * time.Millisecond}
		faults.Go(func() {
			_ = machine.Sleep(ctx, time.Duration(f.AfterMs)*time.Millisecond)
			errs[i] = f.kind.strike(s)
		})
	}
	faults.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	undone := time.Now()
	_, err := r.recover(ctx)
	round.RecoveryMs = float64(time.Since(undone).Milliseconds())
	return err
}
