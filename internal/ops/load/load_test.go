package load

import (
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const (
	testKeys    = 500
	testTimeout = 300 * time.Millisecond
)

var testShape = Shape{Writes: 0.3, Connections: 6, Pipeline: 4, Duration: 400 * time.Millisecond, Seed: 1}

func must[T any](x T, err error) T {
	if err != nil {
		panic(err)
	}
	return x
}

func preloaded(t *testing.T, f *fake, machine, machines int) *Generator {
	g := must(New(t.Context(), Options{Addrs: []string{f.addrs[1][1]}, Keys: testKeys, Skew: 0.99, ValueSize: 100,
		Threads: 3, Machine: machine, Machines: machines, Timeout: testTimeout}))
	if r := must(g.Preload(t.Context())); r.Result != "pass" || r.Ops != int64(testKeys/machines) {
		t.Fatal(r)
	}
	return g
}

func runAndReadBack(t *testing.T, g *Generator, s Shape) *Report {
	r := must(g.Run(t.Context(), s))
	if err := g.ReadBack(t.Context(), r); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestOpenLoopOffersItsRateAndMix(t *testing.T) {
	f := newFake(t)
	s := testShape
	s.Rate, s.Duration = 4000, time.Second
	r := runAndReadBack(t, preloaded(t, f, 0, 1), s)
	reads, writes := r.Read.Histogram.Count(), r.Write.Histogram.Count()
	if r.Result != "pass" || r.ReadBack != testKeys || math.Abs(float64(reads)-2800) > 300 || math.Abs(float64(writes)-1200) > 200 {
		t.Fatalf("%d reads, %d writes: %v", reads, writes, r)
	}
	f.change(func() {
		if first, tenth := f.reads["account:000000000000"], f.reads["account:000000000009"]; first < 5*tenth || tenth < 2 {
			t.Errorf("the first key was read %d times, the tenth %d", first, tenth)
		}
	})
}

func TestRequestsThatFindNoRoomAreCounted(t *testing.T) {
	f := newFake(t)
	g := preloaded(t, f, 0, 1)
	f.change(func() {
		f.get = func(k string) (string, bool) {
			time.Sleep(time.Millisecond)
			return f.data[k], true
		}
	})
	s := testShape
	s.Rate = 4000
	s.Warm = 0
	s.Duration = 100 * time.Millisecond
	for pipeline, isTooShort := range map[int]bool{1: true, 1000: false} {
		s.Pipeline = pipeline
		r := runAndReadBack(t, g, s)
		if isTooShort && (r.Queued < 200 || !strings.Contains(r.String(), "raise --connections")) {
			t.Errorf("with a pipeline of 1, %d were queued: %v", r.Queued, r)
		}
		if !isTooShort && r.Queued > 0 {
			t.Errorf("with a pipeline of 1000, %d were queued", r.Queued)
		}
	}
}

func TestCatchesAMisbehavingStore(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(f *fake)
		want  string
	}{
		"drops writes": {func(f *fake) { f.set = func(string, string) string { return "+OK\r\n" } }, "replaced"},
		"reads one write behind": {func(f *fake) {
			before := map[string]string{}
			f.set = func(k, v string) string { before[k], f.data[k] = f.data[k], v; return "+OK\r\n" }
			f.get = func(k string) (string, bool) {
				if v, ok := before[k]; ok {
					return v, true
				}
				return f.data[k], true
			}
		}, "replaced"},
		"forgets keys": {func(f *fake) { clear(f.data) }, "absent"},
		"mixes keys":   {func(f *fake) { f.get = func(string) (string, bool) { return f.data["account:000000000007"], true } }, "value of"},
		"cuts values":  {func(f *fake) { f.get = func(k string) (string, bool) { return f.data[k][:99], true } }, "no load wrote"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			g := preloaded(t, f, 0, 1)
			f.change(func() { c.plant(f) })
			if r := runAndReadBack(t, g, testShape); r.Result != "fail" || !strings.Contains(r.Examples[0], c.want) {
				t.Fatal(r)
			}
		})
	}
}

func TestAWriteOfUnknownOutcomeMayLandLate(t *testing.T) {
	f := newFake(t)
	g := preloaded(t, f, 0, 1)
	late := map[string]string{}
	f.change(func() {
		f.set = func(k, v string) string {
			if _, ok := late[k]; !ok && len(late) < 5 {
				late[k] = v
				return "-ERR outcome unknown: the write may still take effect\r\n"
			}
			f.data[k] = v
			return "+OK\r\n"
		}
	})
	r := must(g.Run(t.Context(), testShape))
	f.change(func() {
		for k, v := range late {
			f.data[k] = v
		}
	})
	if err := g.ReadBack(t.Context(), r); err != nil || r.Result != "pass" || r.Unknown == 0 {
		t.Fatal(r, err)
	}
}

func TestFollowsANewLeader(t *testing.T) {
	for name, fault := range map[string]func(f *fake){
		"deposed": func(*fake) {},
		"dead":    func(f *fake) { f.dead[0][0] = true },
		"silent":  func(f *fake) { f.silent[0][0] = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			g := preloaded(t, f, 0, 1)
			f.change(func() {
				f.set = func(k, v string) string {
					if f.data[k] = v; f.sets == testKeys+50 {
						f.leader[0] = 1
						fault(f)
					}
					return "+OK\r\n"
				}
			})
			s := testShape
			s.Rate = 2000
			r := runAndReadBack(t, g, s)
			if r.Result != "pass" || *g.groups[0].leader.Load() != f.addrs[0][1] || name == "silent" && (r.GapsMs[0] < 300 || r.Read.Max < 300) {
				t.Fatal(r)
			}
		})
	}
}

func TestErrorsAreNotAPass(t *testing.T) {
	f := newFake(t)
	g := preloaded(t, f, 0, 1)
	f.change(func() { f.set = func(string, string) string { return "-ERR full\r\n" } })
	if r := runAndReadBack(t, g, testShape); r.Result != "incomplete" || !strings.Contains(r.Examples[0], "ERR full") {
		t.Fatal(r)
	}
}

func TestMachinesShareOneLoad(t *testing.T) {
	f := newFake(t)
	generators := []*Generator{preloaded(t, f, 0, 2), preloaded(t, f, 1, 2)}
	s := testShape
	s.Rate = 3000
	texts := make(chan []byte)
	for _, g := range generators {
		go func() { texts <- must(json.Marshal(runAndReadBack(t, g, s))) }()
	}
	var a, b Report
	if json.Unmarshal(<-texts, &a) != nil || json.Unmarshal(<-texts, &b) != nil {
		t.Fatal("unreadable reports")
	}
	reads := a.Read.Histogram.Count() + b.Read.Histogram.Count()
	if err := a.Merge(&b); err != nil || a.Result != "pass" || a.Connections != 6 || math.Abs(a.Offered-3000) > 1 || reads < 600 || a.Read.Histogram.Count() != reads {
		t.Fatal(&a, err)
	}
}

func TestMachinesThatShareAGroupFindLostWrites(t *testing.T) {
	f := newFake(t)
	options := preloaded(t, f, 0, 1).Options
	options.Shared = true
	f.change(func() { f.set = func(string, string) string { return "+OK\r\n" } })
	if r := runAndReadBack(t, must(New(t.Context(), options)), testShape); r.Result != "fail" || !strings.Contains(r.Examples[0], "another load's value") {
		t.Fatal(r)
	}
}

func TestAMergeNeedsEachMachineOnce(t *testing.T) {
	part := func(machine int) *Report { return &Report{Version: ReportVersion, Machines: 2, Parts: []int{machine}} }
	total := &Report{Version: ReportVersion}
	if err := total.Merge(part(0)); err != nil {
		t.Fatal(err)
	}
	if total.RequireAllMachines(); total.Result != "incomplete" {
		t.Errorf("one machine of two gives %v", total)
	}
	if total.Merge(part(0)) == nil {
		t.Error("a machine was counted twice")
	}
	err := total.Merge(part(1))
	if total.RequireAllMachines(); err != nil || total.Result != "pass" {
		t.Errorf("both machines give %v, %v", total, err)
	}
}

// A machine that has a group to itself knows that no other load's value can be newer than its own.
func TestAMachineFindsItsWritesRolledBack(t *testing.T) {
	f := newFake(t)
	options := preloaded(t, f, 0, 1).Options
	options.Machines = 2
	var before map[string]string
	f.change(func() { before = maps.Clone(f.data) })
	g, s := must(New(t.Context(), options)), testShape
	s.Connections = 2
	r := must(g.Run(t.Context(), s))
	f.change(func() { f.data = before })
	if err := g.ReadBack(t.Context(), r); err != nil || r.Result != "fail" || !strings.Contains(r.Examples[0], "earlier load") {
		t.Fatal(r, err)
	}
}

func TestSamplerFollowsZipf(t *testing.T) {
	keys, counts := []uint32{0, 3, 4, 99}, map[uint32]float64{}
	s, r := newSampler(keys, 1), rand.New(rand.NewPCG(1, 2))
	for range 1460000 {
		counts[s.draw(r)]++
	}
	for _, k := range keys {
		if want := 1e6 / float64(k+1); math.Abs(counts[k]/want-1) > 0.03 {
			t.Errorf("key %d was drawn %.0f times, not about %.0f", k, counts[k], want)
		}
	}
}

func TestConnectionsFollowShares(t *testing.T) {
	conns := apportion(101, []float64{0.6, 0, 0.399, 0.001})
	if !slices.Equal(conns, []int{60, 0, 40, 1}) || !slices.Equal(cut(conns, 1, 2), []int{10, 0, 40, 1}) {
		t.Fatal(conns, cut(conns, 1, 2))
	}
	if part := cut([]int{38, 12, 30}, 0, 2); !slices.Equal(part, []int{38, 0, 0}) {
		t.Fatal("a run took a sliver:", part)
	}
	rapid.Check(t, func(t *rapid.T) {
		conns, n := rapid.SliceOf(rapid.IntRange(0, 200)).Draw(t, "conns"), rapid.IntRange(1, 20).Draw(t, "runs")
		left := slices.Clone(conns)
		for i := range n {
			for g, c := range cut(conns, i, n) {
				left[g] -= max(c, 0)
			}
		}
		if slices.ContainsFunc(left, func(c int) bool { return c != 0 }) {
			t.Fatal("not dealt exactly once:", left)
		}
	})
}

func TestQuantilesAreTightUpperBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h Histogram
		all := rapid.SliceOfN(rapid.Int64Range(0, int64(time.Minute)), 1, 300).Draw(t, "latencies")
		for _, d := range all {
			h.Add(time.Duration(d))
		}
		slices.Sort(all)
		exact, got := all[int(math.Ceil(0.99*float64(len(all))))-1], int64(h.Quantile(0.99))
		if got < exact || got > exact+exact/64+1000 {
			t.Fatalf("p99 is %d, and was given as %d", exact, got)
		}
	})
}
