package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"instep/internal/ops/load"
)

const (
	warmUp    = 500 * time.Millisecond
	startTime = time.Minute
)

// trial is one case on one system, from fresh folders.
type trial struct {
	*runCmd
	benchCase
	system  system
	dir     string
	servers servers

	firstPort    int
	threads      int
	generator    *load.Generator
	applications []application
}

func (t *trial) run(ctx context.Context) error {
	err := t.start(ctx)
	if err == nil {
		stolenBefore := stolen()
		start := time.Now()
		err = t.measure(t, ctx)
		t.note("cores stolen by the hypervisor", neither, float64(stolen()-stolenBefore)/float64(time.Since(start)))
	}
	return t.finish(ctx, err)
}

func (t *trial) start(ctx context.Context) (err error) {
	if t.dir, err = os.MkdirTemp(t.scratch, t.name); err != nil {
		return err
	}
	err = starters[t.system.name](t, ctx)
	if err == nil && t.system.cores == "one" {
		err = t.confine()
	}
	return err
}

// finish reads every key back unless the trial has failed with err, stops the servers, and deletes their files.
func (t *trial) finish(ctx context.Context, err error) error {
	for _, a := range t.applications {
		a.Close()
	}
	if err == nil && t.generator != nil && !t.Quick {
		report := new(load.Report)
		err = t.generator.ReadBack(ctx, report)
		if err == nil && report.Result != "pass" {
			err = fmt.Errorf("reading back: %v", report)
		}
	}
	err = errors.Join(t.explain(err), t.stop(t.Verify && err == nil), os.RemoveAll(t.dir))
	syscall.Sync() // or the next trial pays for this one's files
	return err
}

// explain adds to an error the trial's name, and the last of what its servers said.
func (t *trial) explain(err error) error {
	if err == nil {
		return nil
	}
	log, _ := os.ReadFile(filepath.Join(t.dir, serversLog))
	return fmt.Errorf("%s on %s: %w\n%s", t.name, t.system.text, err, log[max(len(log)-2000, 0):])
}

// stolen is the time for which the machine's cores have waited for real ones. Much of it spoils a trial.
func stolen() time.Duration {
	var ticks [8]time.Duration
	text, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscan(strings.TrimPrefix(string(text), "cpu"), &ticks[0], &ticks[1], &ticks[2], &ticks[3], &ticks[4], &ticks[5], &ticks[6], &ticks[7])
	return ticks[7] * 10 * time.Millisecond
}

func (t *trial) note(name string, better direction, value float64) {
	t.results.add(t.name, name, better, t.system.text, value)
}

// awaitListeners waits for every node to listen.
func (t *trial) awaitListeners(ctx context.Context) error {
	nodes, deadline := t.servers.cluster.Nodes, time.Now().Add(startTime)
	for _, n := range nodes {
		conn, err := net.Dial("tcp", n.Client)
		for ; err != nil; conn, err = net.Dial("tcp", n.Client) {
			time.Sleep(50 * time.Millisecond)
			if ctx.Err() != nil || time.Now().After(deadline) {
				return err
			}
		}
		_ = conn.Close()
	}
	return nil
}

// connect makes the generator.
func (t *trial) connect(ctx context.Context) (err error) {
	if err := t.awaitListeners(ctx); err != nil {
		return err
	}
	skew := zipf
	if t.uniform {
		skew = 0
	}
	options := load.Options{Keys: t.keys, Skew: skew, ValueSize: t.valueSize, LargestValue: t.largestValue,
		Threads: t.threads, Machines: 1, Timeout: 2 * time.Second, Spin: t.Spin && !t.sleepy}
	if err = options.AimAt(t.servers.cluster); err == nil {
		t.generator, err = load.New(ctx, options)
	}
	return err
}

func (t *trial) preload(ctx context.Context) error {
	if t.system.name == "floor" {
		return nil
	}
	if err := t.connect(ctx); err != nil {
		return err
	}
	report, err := t.generator.Preload(ctx)
	if err == nil && report.Result != "pass" {
		err = fmt.Errorf("preloading: %v", report)
	}
	time.Sleep(time.Second) // for leaders to settle
	if err == nil && t.stock {
		err = t.startApplications()
	}
	return err
}

// offer runs one load. A wrong answer is an error.
func (t *trial) offer(ctx context.Context, shape load.Shape, d time.Duration) (s sample, err error) {
	if t.system.name == "floor" {
		s, err = t.offerFloor(ctx, shape, d)
	} else {
		s, err = t.offerRedis(ctx, shape, d)
	}
	if t.Verbose {
		fmt.Fprintf(os.Stderr, "  %4.1fs offered %.0f got %.0f on %.1f cores; p50 %.2f/%.2f p99 %.1f/%.1f ms; complete %v\n",
			d.Seconds(), s.offered, s.rate, s.cores, s.read50, s.write50, s.read99, s.write99, s.complete)
	}
	return s, errors.Join(err, ctx.Err())
}

func (t *trial) offerRedis(ctx context.Context, shape load.Shape, d time.Duration) (sample, error) {
	shape.Warm, shape.Duration, shape.Seed = min(warmUp, d/2), d, rand.Uint64()
	before := t.servers.cpu()
	start := time.Now()
	r, err := t.runLoad(ctx, shape)
	if err != nil {
		return sample{}, err
	} else if r.Wrong > 0 {
		return sample{}, errors.New(r.String())
	}
	return sample{offered: shape.Rate, rate: r.Rate, cores: float64(t.servers.cpu()-before) / float64(time.Since(start)),
		read50: r.Read.P50, read99: r.Read.P99, write50: r.Write.P50, write99: r.Write.P99, p999: max(r.Read.P999, r.Write.P999),
		gap: r.LongestGapMs(), complete: r.Result == "pass" && r.Seconds >= d.Seconds()}, nil
}
