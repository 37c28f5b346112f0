package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/lever"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/load"
)

// leversCmd measures levers inside one running cluster, under one steady load. Slices come in pairs:
// the first draws every lever at random, and the second has each the other way. So a drift of the machine's
// speed cancels, and every pair says something about every lever.
type leversCmd struct {
	setup  `embed:""`
	Levers []string      `required:"" placeholder:"NAME" help:"The levers to draw. A+B moves two together."`
	On     []string      `placeholder:"NAME" help:"Levers to hold on."`
	Off    []string      `placeholder:"NAME" help:"Levers to hold off."`
	For    time.Duration `default:"60s" help:"How long to measure each case. Four times as long halves the error."`
	Warm   time.Duration `default:"3s" help:"How long the load runs first."`
	Settle time.Duration `default:"30ms" help:"The time after each switch that does not count."`
	Slice  time.Duration `default:"70ms" help:"The time after that which counts."`
	Rate   float64       `help:"Offer this rate in an open loop, in place of the case's own load."`
}

// placebo is a lever that no code reads. Its gain shows the noise.
const placebo = "(placebo)"

// slice is a time in which no lever moved.
type slice struct {
	on        []bool // for each of the command's Levers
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
		run.Systems = []string{"instep"}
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
	file := filepath.Join(t.scratch, "levers")
	drawn := strings.Split(strings.Join(c.Levers, "+"), "+")
	names := slices.Concat(drawn, c.On, c.Off)
	board, err := lever.Create(file, names)
	if err != nil {
		return err
	}
	move(board, slices.Concat(drawn, c.On), true)
	t.system.env = append(t.system.env, lever.Env+"="+file)
	t.measure = func(t *trial, ctx context.Context) error {
		if err := t.preload(ctx); err != nil {
			return err
		}
		for _, name := range names {
			if l, _ := board.Find(name); !l.Declared() && name != placebo {
				return fmt.Errorf("no server has a lever %q", name)
			}
		}
		taken, err := c.measure(ctx, t, board)
		if err == nil {
			fmt.Printf("%s on %s: %s", t.name, t.system.text, gainsTable(c.Levers, taken))
		}
		return err
	}
	fmt.Fprintf(os.Stderr, "starting %s on %s\n", t.name, t.system.text)
	return t.run(ctx)
}

func move(board lever.Board, names []string, on bool) {
	for _, name := range names {
		l, _ := board.Find(name)
		l.Set(on)
	}
}

// measure offers the load for as long as slices are taken, and gives them with their answers.
func (c *leversCmd) measure(ctx context.Context, t *trial, board lever.Board) ([]slice, error) {
	shape := t.shape
	shape.Rate = cmp.Or(c.Rate, shape.Rate)
	shape.Duration = c.Warm + c.For + time.Minute // the last slice ends it
	shape.Seed = rand.Uint64()
	shape.Detail = true
	shape.Lap = new(atomic.Int32)
	loading, stop := context.WithCancel(ctx)
	done := make(chan []slice)
	go func() {
		defer stop()
		_ = machine.Sleep(loading, c.Warm)
		done <- c.takeSlices(loading, &t.servers, board, shape.Lap)
	}()
	report, err := t.generator.Run(loading, shape)
	stop()
	taken := <-done
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	if report.Wrong+report.Errors > 0 || len(taken) == 0 || int(taken[len(taken)-1].lap) >= len(report.Series) {
		return nil, fmt.Errorf("the load did not run well to the end: %v", report)
	}
	for i := range taken {
		taken[i].answers = report.Series[taken[i].lap]
	}
	return taken, nil
}

func (c *leversCmd) takeSlices(ctx context.Context, s *servers, board lever.Board, lap *atomic.Int32) (taken []slice) {
	for end := time.Now().Add(c.For); ctx.Err() == nil && time.Now().Before(end); {
		var draw, opposite []bool
		for range c.Levers {
			on := rand.N(2) == 0
			draw = append(draw, on)
			opposite = append(opposite, !on)
		}
		for _, on := range [][]bool{draw, opposite} {
			for i, names := range c.Levers {
				move(board, strings.Split(names, "+"), on[i])
			}
			time.Sleep(c.Settle)
			before := s.cpu()
			start := time.Now()
			entry := lap.Add(1)
			time.Sleep(c.Slice)
			lap.Add(1)
			taken = append(taken, slice{on: on, lap: entry, took: time.Since(start), cpu: s.cpu() - before})
		}
	}
	return taken
}
