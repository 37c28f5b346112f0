package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"instep/internal/ops/load"
)

// sliceFigures are the figures of a slice on which the levers' gains are reported.
var sliceFigures = []struct {
	name string
	of   func(*slice) float64
}{
	{"ops/s", func(s *slice) float64 { return s.ops() / s.took.Seconds() }},
	{"ops/CPU s", func(s *slice) float64 { return s.ops() / s.cpu.Seconds() }},
	{"read p50", func(s *slice) float64 { return s.answers.Reads.Quantile(.5).Seconds() }},
	{"write p50", func(s *slice) float64 { return s.answers.Writes.Quantile(.5).Seconds() }},
	{"p99", func(s *slice) float64 { return max(s.answers.ReadP99, s.answers.WriteP99) }},
}

// ops is at least 1, so that a stall counts against the levers and has a logarithm.
func (s *slice) ops() float64 { return float64(max(s.answers.Ops, 1)) }

// gain is the logarithm of a figure with a lever on, over the figure with it off.
type gain struct{ log, standardError float64 }

func (g gain) String() string {
	return fmt.Sprintf("%.3f ±%.3f", math.Exp(g.log), 2*g.standardError*math.Exp(g.log))
}

// huberLimit is the multiple of the median residual beyond which a pair pulls no harder.
const huberLimit = 1.5

// gains regresses the pairs' ratios on their draws, with Huber's loss, so that a stall weighs no more than a bad slice.
func gains(taken []slice, figure func(*slice) float64) []gain {
	found := make([]gain, len(taken[0].on))
	var residuals []float64
	var draws [][]bool
	for pair := range slices.Chunk(taken, 2) {
		if y := math.Log(figure(&pair[0]) / figure(&pair[1])); !math.IsNaN(y) && !math.IsInf(y, 0) {
			residuals = append(residuals, y)
			draws = append(draws, pair[0].on)
		}
	}
	n := float64(len(residuals))
	freedom := n - float64(len(found))
	if freedom < 1 {
		return slices.Repeat([]gain{{math.NaN(), math.NaN()}}, len(found))
	}
	sign := map[bool]float64{true: 1, false: -1}
	var limit float64
	for range 100 {
		limit = huberLimit * medianSize(residuals)
		for j := range found {
			step := 0.0
			for i, r := range residuals {
				step += sign[draws[i][j]] * min(max(r, -limit), limit) / n
			}
			found[j].log += step
			for i := range residuals {
				residuals[i] -= sign[draws[i][j]] * step
			}
		}
	}
	var squares, inside float64
	for _, r := range residuals {
		squares += min(r*r, limit*limit)
		if math.Abs(r) <= limit {
			inside++
		}
	}
	for j := range found {
		found[j].standardError = math.Sqrt(squares) / freedom * n / inside
	}
	return found
}

func medianSize(values []float64) float64 {
	var sizes series
	for _, v := range values {
		sizes.Values = append(sizes.Values, math.Abs(v))
	}
	return sizes.median()
}

// pooledP99 is the p99, in milliseconds, of all the slices with one lever in one state.
// Unlike a gain, it shows rare stalls.
func pooledP99(taken []slice, lever int, on bool) float64 {
	var all load.Report
	for _, s := range taken {
		if s.on[lever] == on {
			all.Read.Histogram.Merge(s.answers.Reads)
			all.Write.Histogram.Merge(s.answers.Writes)
		}
	}
	return float64(all.P99()) / float64(time.Millisecond)
}

// gainsTable has a row for each lever.
func gainsTable(levers []string, taken []slice) string {
	var b strings.Builder
	var ops, took, cpu float64
	for _, s := range taken {
		ops += s.ops()
		took += s.took.Seconds()
		cpu += s.cpu.Seconds()
	}
	fmt.Fprintf(&b, "%d slices, %s ops/s on %.1f cores, %s µs each\n", len(taken), short(ops/took), cpu/took,
		short(1e6*cpu/ops))
	head := "on/off, ±2 standard errors"
	rows := slices.Clone(levers)
	for _, figure := range sliceFigures {
		head += "\t" + figure.name
		for j, g := range gains(taken, figure.of) {
			rows[j] += "\t" + g.String()
		}
	}
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintf(w, "  %s\tpooled p99 on, off, ms\n", head)
	for j, row := range rows {
		_, _ = fmt.Fprintf(w, "  %s\t%s, %s\n", row, short(pooledP99(taken, j, true)), short(pooledP99(taken, j,
			false)))
	}
	_ = w.Flush()
	return b.String()
}
