package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/load"
	"instep/internal/selftest/porttest"
)

// TestMain lets the test binary stand in for this program as a store's host.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		main()
		return
	}
	os.Exit(m.Run())
}

func self(t *testing.T) string {
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// A peer that lost writes or served stale reads would be no yardstick.
func TestPeersAnswerRightlyThroughAKill(t *testing.T) {
	for _, text := range []string{"live --checkpoint 100000", "live --ride --no-direct",
		"dragonboat --ride --snapshot 100000"} {
		t.Run(text, func(t *testing.T) {
			s, err := parseSystem(text + " --ballast 0")
			if err != nil {
				t.Fatal(err)
			}
			run := &runCmd{setup: setup{ServerCores: fmt.Sprint("0-", runtime.NumCPU()-1)}, scratch: t.TempDir()}
			var after sample
			c := benchCase{sleepy: true, groups: 3, layout: deploy.HostLayout, keys: 500, valueSize: 100, measure: func(t *trial, ctx context.Context) error {
				shape := load.Shape{Rate: 5000, Writes: 0.5, Connections: 12, Pipeline: 64}
				if err := t.preload(ctx); err != nil {
					return err
				}
				time.AfterFunc(time.Second, t.servers.killOne)
				if _, err := t.offer(ctx, shape, 3*time.Second); err != nil {
					return err
				}
				after, err = t.offer(ctx, shape, time.Second)
				return err
			}}
			one := trial{runCmd: run, benchCase: c, system: s, program: self(t), firstPort: porttest.Reserve(t),
				threads: 1}
			if err := one.run(t.Context()); err != nil || !after.complete {
				t.Fatalf("%+v: %v", after, err)
			}
		})
	}
}

func TestSearchFindsBothLimits(t *testing.T) {
	// Short probes look better than long runs, as when a checkpoint falls in only the latter.
	for _, c := range []struct{ guess, tight, loose, flattery float64 }{{100, 70, 95, 1}, {100, 12, 90, 1}, {100, 150, 240, 1}, {100, 60, 80, 1.3}} {
		probes := 0
		s := search{start: c.guess, probe: 1, hold: 2, offer: func(rate float64, d time.Duration) (sample, error) {
			x, felt := sample{rate: rate, complete: true, write99: 500}, rate
			if probes++; d == 1 {
				felt /= c.flattery
			}
			if felt <= c.tight {
				x.write99 = 10
			} else if felt <= c.loose {
				x.write99 = 50
			}
			return x, nil
		}}
		first, _ := s.highest(tight, sample{})
		second, _ := s.highest(loose, first)
		slack := resolution * c.flattery
		if first.offered > c.tight || first.offered*slack < c.tight || second.offered > c.loose || second.offered*slack < c.loose || !first.long || !second.long {
			t.Errorf("%+v: found %.1f and %.1f in %d runs", c, first.offered, second.offered, probes)
		}
	}
}

func TestRatioIsToTheBetterPeer(t *testing.T) {
	var r results
	for system, values := range map[string][]float64{"instep": {300, 200, 240}, "live --pin": {100, 120, 150},
		"dragonboat": {50, 60, 400}} {
		for _, v := range values {
			r.add("case", "rate", higher, system, v)
			r.add("case", "delay", lower, system, v)
		}
	}
	for _, want := range []string{"240 (200–300)", "instep/better peer 2.00 (1.33–3.00)", "instep/better peer 4.00"} {
		if !strings.Contains(r.String(), want) {
			t.Errorf("no %q in\n%v", want, &r)
		}
	}
}

// The machine is twice as fast in the second round, which a ratio of the rounds does not show.
func TestPairedRatiosCompareEachRound(t *testing.T) {
	r := results{Paired: true}
	for _, speed := range []float64{100, 200, 150} {
		r.add("case", "rate", higher, "instep", 1.5*speed)
		r.add("case", "rate", higher, "live", speed)
	}
	if want := "1.50 (1.50–1.50)"; !strings.Contains(r.String(), want) {
		t.Errorf("no %q in\n%v", want, &r)
	}
}

func TestPairedModeGivesEachCopyEveryRound(t *testing.T) {
	cores := fmt.Sprint("0-", runtime.NumCPU()-1)
	run := &runCmd{setup: setup{ServerCores: cores, LoadCores: cores}, Rounds: 2, Slice: 50 * time.Millisecond,
		scratch: t.TempDir()}
	s, err := parseSystem("map --ballast 0")
	if err != nil {
		t.Fatal(err)
	}
	c := benchCase{sleepy: true, groups: 2, layout: deploy.HostLayout, keys: 100, valueSize: 100, shape: load.Shape{Writes: 0.5, Connections: 4, Pipeline: 1}}
	var trials []trial
	for range 2 {
		trials = append(trials, trial{runCmd: run, benchCase: c, system: s, program: self(t),
			firstPort: porttest.Reserve(t), threads: 1})
	}
	if err := run.runPaired(t.Context(), trials); err != nil {
		t.Fatal(err)
	}
	rates := run.results.Figures[0].Series
	if len(rates) != 2 || len(rates[0].Values) != 2 || len(rates[1].Values) != 2 || rates[1].median() <= 0 {
		t.Errorf("got\n%v", &run.results)
	}
}

func TestSummaryComparesTheBestArrangementsAndKeepsVariantsApart(t *testing.T) {
	r := results{Paired: true}
	rates := map[string]float64{"instep": 100, "instep hosts=-1": 120, "instep --no-check": 240, "fixed": 80,
		"fixed hosts=-1": 60, "live hosts=-1": 96, "live": 50}
	for system, rate := range rates {
		r.add("case", "rate", higher, system, rate).key = true
	}
	got := strings.Join(strings.Fields(r.summary()), " ")
	for _, want := range []string{
		"instep /fixed peer /live peer case, rate 120 1.50 (1.50–1.50) 1.25 (1.25–1.25) with hosts=-1",
		"instep --no-check /fixed peer /live peer case, rate 240 3.00 (3.00–3.00) 2.50 (2.50–2.50)",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in %q", want, got)
		}
	}
}

func TestTheFixedPeerRefusesOtherSource(t *testing.T) {
	if err := (&sources{Fixed: ".."}).findFixed(); err == nil {
		t.Error("this checkout passed for the release")
	}
}

// No request of this slice is ever sent. Latencies of 0 would count as the best of all.
func TestAnOverloadedSliceShowsItsLatency(t *testing.T) {
	s, err := parseSystem("map --ballast 0")
	if err != nil {
		t.Fatal(err)
	}
	run := &runCmd{Slice: time.Second, scratch: t.TempDir()}
	c := benchCase{sleepy: true, groups: 1, layout: deploy.HostLayout, keys: 100, valueSize: 100,
		shape: load.Shape{Rate: 1e8, Connections: 1, Pipeline: 1}}
	c.measure = func(t *trial, ctx context.Context) error {
		if err := t.preload(ctx); err != nil {
			return err
		}
		return (&contender{trial: t}).slice(ctx, 0)
	}
	one := trial{runCmd: run, benchCase: c, system: s, program: self(t), firstPort: porttest.Reserve(t), threads: 1}
	if err := one.run(t.Context()); err != nil {
		t.Fatal(err)
	}
	i := slices.IndexFunc(run.results.Figures, func(f *figure) bool { return f.Name == "p99, ms" })
	if p99 := run.results.Figures[i].Series[0].Values[0]; p99 < 100 {
		t.Errorf("the p99 is %v ms", p99)
	}
}
