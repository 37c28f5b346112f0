package gogen_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/model/project"
	"instep/internal/trace/replay"
	"instep/runtime/wire"
)

// stretch is what some steps recorded, and what they cost.
type stretch struct {
	Recording []byte
	Steps     int
	Time      time.Duration
	Allocated uint64
}

// idiomCost is what all the rounds of one idiom cost, with few entries and with many.
type idiomCost struct {
	name         string
	node, replay [2]stretch
}

// measureIdioms runs testdata/Idioms.tla and replays it. The costs are those of its second lap, by when each container has found its form.
func measureIdioms(t testing.TB, many, rounds int) (costs []idiomCost) {
	dir := workDir(t)
	writeFile(t, filepath.Join(dir, "Idioms.tla"), string(must(os.ReadFile("testdata/Idioms.tla"))))
	writeFile(t, filepath.Join(dir, "instep.toml"), fmt.Sprintf("[constants]\nFew = '1000'\nMany = '%d'\nRounds = '%d'", many, rounds))
	module := filepath.Join(dir, "go")
	built := emit(t, dir, module)
	lines := strings.Split(string(must(os.ReadFile("testdata/Idioms.tla"))), "\n")
	for _, scan := range built.Scans {
		// The opaque idioms are there to be copied, a few pages at a time.
		if !strings.Contains(lines[scan.Line-1], "opaque") || !strings.HasSuffix(scan.Msg, " is recursive") {
			t.Errorf("%s: %s", scan.Pos, scan.Msg)
		}
	}
	driver := strings.Replace(string(must(os.ReadFile("testdata/costs.go.txt"))), "PACKAGE", built.Package, 1)
	writeFile(t, filepath.Join(module, "costs", "main.go"), driver)
	var ran [2][]stretch
	if err := json.Unmarshal(goTool(t, module, "run", "./costs"), &ran); err != nil {
		t.Fatal(err)
	}
	p := must(project.Open(dir))
	design := must(lower.Load(p.Production(nil)))
	placed := must(layout.Of(design, p.Settings))
	for _, step := range design.Processes[0].Steps[1:] {
		if !strings.HasPrefix(step.Label, "before") {
			costs = append(costs, idiomCost{name: step.Label})
		}
	}
	for size, role := range placed.Roles {
		replayed := replayStretches(t, design, placed, size, role, ran[size])
		lastLap := len(replayed) - len(costs)
		for i := range costs {
			costs[i].node[size] = ran[size][lastLap+i]
			costs[i].replay[size] = replayed[lastLap+i]
			if steps := replayed[lastLap+i].Steps; steps < rounds || steps > rounds+4 {
				t.Fatalf("%s took %d steps", costs[i].name, steps)
			}
		}
	}
	return costs
}

func replayStretches(t testing.TB, design *ir.Design, placed *layout.Layout, i int, role *layout.Role, ran []stretch) []stretch {
	world := &recorded{layout: placed, branch: record.NoBranch}
	n := must(replay.New(design).Node(role.Processes, []value.Value{value.Int(int64(i + 1))}, placed.Vars(role), world))
	*n.Arena() = *value.NewArena(1 << 16)
	replayed, replays := slices.Clone(ran), map[int]*replay.Replay{}
	for j, s := range ran {
		world.Reader = wire.NewReader(string(s.Recording))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		start := time.Now()
		steps, err := replayAll(n, role.Processes[0], world, replays)
		if err != nil {
			t.Fatal(err)
		}
		replayed[j].Time = time.Since(start)
		replayed[j].Steps = steps
		runtime.ReadMemStats(&after)
		replayed[j].Allocated = after.TotalAlloc - before.TotalAlloc
	}
	return replayed
}

// A copy of any of the variables takes at least 8 bytes for each entry. The test is not parallel, since it counts all allocations.
func TestNoIdiomCopiesItsVariable(t *testing.T) {
	const many, rounds = 20_000, 400
	for _, c := range measureIdioms(t, many, rounds) {
		for where, cost := range map[string]stretch{"the node": c.node[1], "replay": c.replay[1]} {
			if each := cost.Allocated / rounds; each > many {
				t.Errorf("%s allocates %d bytes a step in %s", c.name, each, where)
			}
		}
	}
}

// BenchmarkIdioms gives the time of a step on a million entries, and its ratio to the time on a thousand. Run it with -benchtime 1x.
func BenchmarkIdioms(b *testing.B) {
	const rounds = 20_000
	for _, c := range measureIdioms(b, 1_000_000, rounds) {
		b.Run(c.name, func(b *testing.B) {
			b.ReportMetric(0, "ns/op")
			for where, cost := range map[string][2]stretch{"node": c.node, "replay": c.replay} {
				b.ReportMetric(float64(cost[1].Time)/rounds, where+"-ns")
				b.ReportMetric(float64(cost[1].Time)/float64(cost[0].Time), where+"-ratio")
			}
		})
	}
}

func TestBoxingHasOneNoteForItsCause(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	body := `() variables m = NULL, n = 0, mixed = {0}, copy = {0}, all = <<>>; { a: m := [n |-> n]; n := m.n; mixed := m; copy := mixed; all := Append(all, copy); }`
	writeFile(t, filepath.Join(dir, "T.tla"), module("CONSTANT NULL", "", "", body))
	writeFile(t, filepath.Join(dir, "instep.toml"), nullSettings)
	var boxed []string
	for _, note := range emit(t, dir, filepath.Join(dir, "go")).Notes {
		if strings.Contains(note.Msg, "boxe") {
			boxed = append(boxed, note.Msg)
		}
	}
	if want := "mixed is boxed: Set(Int) meets {n: Int}; that also boxes copy, all[_]"; !slices.Equal(boxed, []string{want}) {
		t.Errorf("the notes are %q", boxed)
	}
}
