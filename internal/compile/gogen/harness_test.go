package gogen_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/engine/disk/record"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/model/project"
	"instep/internal/trace/replay"
	"instep/runtime/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func writeFile(t testing.TB, name, text string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(name, []byte(text), 0o666); err != nil {
		t.Fatal(err)
	}
}

func goTool(t testing.TB, dir string, args ...string) []byte {
	t.Helper()
	var said strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Stderr, cmd.Env = dir, &said, append(os.Environ(), "GOWORK=off", "GOFLAGS=-trimpath")
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("go %s: %v\n%s%s", args[0], err, out, &said)
	}
	return out
}

// workDir is a test's folder. It is kept, under the test's name, if INSTEP_KEEP names a folder.
func workDir(t testing.TB) string {
	if keep := os.Getenv("INSTEP_KEEP"); keep != "" {
		return filepath.Join(keep, t.Name())
	}
	return t.TempDir()
}

// emit writes a design's Go module.
func emit(t testing.TB, design, module string) *build.Result {
	t.Helper()
	result, err := build.Source(t.Context(), build.Options{Project: must(project.Open(design)), Emit: module, Unchecked: true, KeepDoomed: true})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// outcome is what the driver says of one node.
type outcome struct {
	Recording      []byte
	Durable        uint64
	Done           bool
	Fault, Problem string
	Printed        []string
}

// compiled is a design that has been compiled, vetted and run.
type compiled struct {
	project  *project.Project
	result   *build.Result
	outcomes []outcome
}

// compileAndRun takes the module T, and the lines of its settings if it needs any.
func compileAndRun(t *testing.T, source string, settings ...string) compiled {
	t.Helper()
	dir := workDir(t)
	writeFile(t, filepath.Join(dir, "T.tla"), source)
	if len(settings) > 0 {
		writeFile(t, filepath.Join(dir, "instep.toml"), strings.Join(settings, "\n"))
	}
	c := compiled{project: must(project.Open(filepath.Join(dir, "T.tla")))}
	module := filepath.Join(dir, "go")
	c.result = emit(t, c.project.Module, module)
	driver := strings.Replace(string(must(os.ReadFile("testdata/driver.go.txt"))), "PACKAGE", c.result.Package, 1)
	writeFile(t, filepath.Join(module, "driver", "main.go"), driver)
	goTool(t, module, "vet", c.result.Package)
	if err := json.Unmarshal(goTool(t, module, "run", "./driver"), &c.outcomes); err != nil {
		t.Fatal(err)
	}
	return c
}

// recorded gives the evaluator a recording's choices. The designs choose only integers, and read only timers.
type recorded struct {
	wire.Reader
	layout *layout.Layout
	branch int // in the step's tag
}

func (r *recorded) Either(*ir.Step, *ir.Either) func() int {
	return func() (branch int) {
		if branch, r.branch = r.branch, record.NoBranch; branch == record.NoBranch {
			return int(r.Uint())
		}
		return branch
	}
}

func (r *recorded) Choose(*ir.Step, *ir.Choose) func() value.Value {
	return func() value.Value { return value.Int(r.Int()) }
}

func (r *recorded) Read(_ *ir.Step, s *ir.Read) func(value.Value) value.Value {
	if r.layout.ViewOf(s.View) == layout.Inline {
		return nil
	}
	return func(value.Value) value.Value { return value.Bool(r.Bool()) }
}

func (r *recorded) Write(_ *ir.Step, s *ir.Write) func(_, _ value.Value, _ uint64) {
	if r.layout.ViewOf(s.View) == layout.Inline {
		return nil
	}
	return func(_, _ value.Value, _ uint64) {}
}

// agree requires that each node ran to its end, and that the evaluator does the
// same with its choices. Each role has one node, whose id is its number from 1.
func (c compiled) agree(t *testing.T) (steps int) {
	t.Helper()
	design := must(lower.Load(c.project.Production(nil)))
	placed := must(layout.Of(design, c.project.Settings))
	program := replay.New(design)
	for i, o := range c.outcomes {
		role := placed.Roles[i]
		if o.Fault != "" || o.Problem != "" || !o.Done {
			t.Errorf("%s: done %t, fault %q, problem %q", role.Name, o.Done, o.Fault, o.Problem)
			continue
		}
		world := &recorded{wire.NewReader(string(o.Recording)), placed, record.NoBranch}
		n := must(program.Node(role.Processes, []value.Value{value.Int(int64(i + 1))}, placed.Vars(role), world))
		taken, err := replayAll(n, role.Processes[0], world, map[int]*replay.Replay{})
		if steps += taken; err != nil {
			t.Errorf("%s: %v", role.Name, err)
		} else if n.Durable() != o.Durable {
			t.Errorf("%s ends in another state than the evaluator's", role.Name)
		}
	}
	return steps
}

func replayAll(n *replay.Node, p *ir.Process, r *recorded, replays map[int]*replay.Replay) (steps int, err error) {
	for r.Rest() != "" {
		switch e := record.ReadEvent(&r.Reader); {
		case e.Tag == record.TagBoot:
			if n.Chain = e.Nonce; n.Durable() != e.Value {
				return steps, fmt.Errorf("the initial states differ")
			}
		case e.Tag >= record.TagStep:
			var i int
			i, r.branch = e.Step(len(p.Steps))
			step := p.Steps[i]
			if replays[i] == nil {
				replays[i] = n.Step(step)
			}
			if err, _ := n.Try(func() { replays[i].Run() }); err != nil {
				return steps, err
			}
			if steps++; record.ReadCheck(&r.Reader) != uint16(n.Chain) {
				return steps, fmt.Errorf("%s: step %d, at %s, did something else in the evaluator", step.Pos, steps, step.Label)
			}
		}
	}
	return steps, nil
}
