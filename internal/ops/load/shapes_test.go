package load

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestIncrementsAreCountedAndALostOneIsCaught(t *testing.T) {
	f := newFake(t)
	g := preloaded(t, f, 0, 1)
	s := testShape
	s.Increments = 1
	r := runAndReadBack(t, g, s)
	f.change(func() {
		sum := int64(0)
		for _, count := range f.counters {
			sum += count
		}
		if writes := r.Write.Histogram.Count(); r.Result != "pass" || f.sets != testKeys || writes == 0 || sum < writes {
			t.Fatalf("%d sets, and the counters come to %d: %v", f.sets, sum, r)
		}
		clear(f.counters)
	})
	if r := runAndReadBack(t, g, s); r.Result != "fail" || !strings.Contains(r.Examples[0], "counter") {
		t.Fatal(r)
	}
}

func TestAnIncrementThatNobodySentIsCaught(t *testing.T) {
	f := newFake(t)
	g := preloaded(t, f, 0, 1)
	s := testShape
	s.Increments = 1
	if r := runAndReadBack(t, g, s); r.Result != "pass" {
		t.Fatal(r)
	}
	f.change(func() {
		for key := range f.counters {
			f.counters[key]++
		}
	})
	if r := runAndReadBack(t, g, s); r.Result != "fail" || !strings.Contains(r.Examples[0], "more increments were sent") {
		t.Fatal(r)
	}
}

func TestBurstsMultiplyTheRateForOneSecondInFive(t *testing.T) {
	r := &run{Generator: &Generator{epoch: time.Unix(100, 0)}, Shape: Shape{Burst: 2}}
	l := &lane{thread: &thread{run: r, rand: rand.New(rand.NewPCG(1, 2))}, rate: 10_000}
	var arrivals [6]float64
	for l.due < float64(6*time.Second) {
		arrivals[time.Duration(l.due)/time.Second]++
		l.advance()
	}
	for second, factor := range []float64{2, 1, 1, 1, 1, 2} {
		if math.Abs(arrivals[second]-factor*l.rate) > 500 {
			t.Fatalf("the seconds had %v arrivals", arrivals)
		}
	}
}

func TestADetailedReportKeepsEachSecondsLatenciesThroughAMerge(t *testing.T) {
	s := testShape
	s.Detail = true
	g := preloaded(t, newFake(t), 0, 1)
	total, part := must(g.Run(t.Context(), s)), must(g.Run(t.Context(), s))
	part.Start = total.Start
	part.Parts = []int{1} // as if another machine had run it
	if err := total.Merge(part); err != nil {
		t.Fatal(err)
	}
	if first := total.Series[0]; first.Reads.Count()+first.Writes.Count() != total.Ops || total.Ops == 0 {
		t.Errorf("%d answers, of which the first second has %d reads and %d writes", total.Ops, first.Reads.Count(), first.Writes.Count())
	}
}
