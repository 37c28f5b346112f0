package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/lever"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/load"
)

// leversCmd measures levers inside one running cluster, under one steady load.
type leversCmd struct {
	setup `embed:""`
	draws `embed:""`
	On    []string `placeholder:"NAME" help:"Levers to hold on."`
	Off   []string `placeholder:"NAME" help:"Levers to hold off."`
	Rate  float64  `help:"Offer this rate in an open loop, in place of the case's own load."`
}

// draws is a series of slices. They come in pairs: the first draws every lever at random, and the second has each
// the other way. So a drift of the machine's speed cancels, and every pair says something about every lever.
type draws struct {
	Levers []string      `required:"" placeholder:"NAME" help:"The levers to draw. A+B moves two together."`
	For    time.Duration `default:"60s" help:"How long to measure each case. Four times as long halves the error."`
	Warm   time.Duration `default:"3s" help:"How long the load runs first."`
	Settle time.Duration `default:"30ms" help:"The time after each switch that does not count."`
	Slice  time.Duration `default:"70ms" help:"The time after that which counts."`

	seed [32]byte
}

// placebo is a lever that no code reads. Its gain shows the noise.
const placebo = "(placebo)"

// slice is a time in which no lever moved.
type slice struct {
	on        []bool // for each of the Levers
	lap       int32  // its entry in the load's series
	took, cpu time.Duration
	answers   load.Second
}

func (c *leversCmd) Run(ctx context.Context) error {
	run := &runCmd{setup: c.setup, Paired: true}
	if len(run.Cases) == 0 {
		run.Cases = []string{"headline"}
	}
	if len(run.Systems)+len(run.Try) == 0 {
		run.Try = []string{"instep"}
	}
	c.Levers = append(c.Levers, placebo)
	return run.withTrials(func(trials []trial) (err error) {
		for i := 0; i < len(trials) && ctx.Err() == nil; i++ {
			err = errors.Join(err, c.runTrial(ctx, &trials[i]))
		}
		return err
	})
}

func (c *leversCmd) runTrial(ctx context.Context, t *trial) error {
	t.system.on = slices.Concat(t.system.on, c.On, leverNames(c.Levers))
	t.system.off = append(t.system.off, c.Off...)
	t.shape.Rate = cmp.Or(c.Rate, t.shape.Rate)
	t.measure = func(t *trial, ctx context.Context) error {
		if err := t.preload(ctx); err != nil {
			return err
		}
		c.seed = sha256.Sum256([]byte(t.dir))
		taken, report, err := c.offer(ctx, t)
		if err != nil {
			return err
		}
		return c.print(t, taken, report)
	}
	fmt.Fprintf(os.Stderr, "starting %s on %s\n", t.name, t.system.text)
	return t.run(ctx)
}

// holdLevers gives the servers a board with the levers that the system names.
func (t *trial) holdLevers() (err error) {
	names := slices.Concat(t.system.on, t.system.off)
	if len(names) == 0 {
		return nil
	}
	file := filepath.Join(t.dir, "levers")
	if t.board, err = lever.Create(file, names); err != nil {
		return err
	}
	move(t.board, t.system.on, true)
	t.system.env = append(slices.Clip(t.system.env), lever.Env+"="+file)
	return nil
}

// checkLevers refuses a lever on the board that no running server has declared.
func (t *trial) checkLevers() error {
	for _, name := range slices.Concat(t.system.on, t.system.off) {
		if l, listed := t.board.Find(name); listed && !l.Declared() && name != placebo {
			return fmt.Errorf("no server has a lever %q", name)
		}
	}
	return nil
}

// leverNames splits the levers that move together.
func leverNames(levers []string) []string { return strings.Split(strings.Join(levers, "+"), "+") }

// move sets those of the levers that are on the board. A load machine has none.
func move(board lever.Board, names []string, on bool) {
	for _, name := range names {
		if l, listed := board.Find(name); listed {
			l.Set(on)
		}
	}
}

// offer runs the trial's load for as long as slices are taken.
func (d *draws) offer(ctx context.Context, t *trial) (taken []slice, report *load.Report, err error) {
	shape := t.shape
	shape.Warm = 0
	shape.Duration = d.Warm + d.For + time.Minute // the last slice ends it
	shape.Seed = rand.Uint64()
	shape.Detail = true
	shape.Lap = new(atomic.Int32)
	loading, stop := context.WithCancel(ctx)
	var taking sync.WaitGroup
	taking.Go(func() {
		defer stop()
		taken = d.take(loading, t, shape.Lap)
	})
	report, err = t.generator.Run(loading, shape)
	stop()
	taking.Wait()
	if err == nil && report.Wrong+report.Errors > 0 {
		err = errors.New(report.String())
	}
	return taken, report, errors.Join(err, ctx.Err())
}

// take switches the trial's levers, and advances lap at each end of a slice. It keeps to a timetable, so that
// several machines that start together stay together.
func (d *draws) take(ctx context.Context, t *trial, lap *atomic.Int32) (taken []slice) {
	random := rand.New(rand.NewChaCha8(d.seed))
	due := time.Now()
	wait := func(length time.Duration) {
		due = due.Add(length)
		_ = machine.Sleep(ctx, time.Until(due))
	}
	wait(d.Warm)
	for range max(d.For/(2*(d.Settle+d.Slice)), 1) {
		var draw, opposite []bool
		for range d.Levers {
			on := random.IntN(2) == 0
			draw = append(draw, on)
			opposite = append(opposite, !on)
		}
		for _, on := range [][]bool{draw, opposite} {
			for i := range d.Levers {
				move(t.board, leverNames(d.Levers[i:i+1]), on[i])
			}
			wait(d.Settle)
			before := t.servers.cpu()
			start := time.Now()
			entry := lap.Add(1)
			wait(d.Slice)
			lap.Add(1)
			taken = append(taken, slice{on: on, lap: entry, took: time.Since(start), cpu: t.servers.cpu() - before})
		}
	}
	return taken
}

// print gives the slices their answers, and prints the levers' gains.
func (d *draws) print(t *trial, taken []slice, report *load.Report) error {
	if int(taken[len(taken)-1].lap) >= len(report.Series) {
		return fmt.Errorf("the answers ended before the slices: %v", report)
	}
	for i := range taken {
		taken[i].answers = report.Series[taken[i].lap]
	}
	fmt.Printf("%s on %s: %s", t.name, t.system.text, gainsTable(d.Levers, taken))
	return nil
}
