package verify_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

// The tests check recordings of real generated code. They compile the designs
// in testdata once, with all of bugs.txt planted, and run them in the simulator.

var workDir string

func TestMain(m *testing.M) {
	debug.SetGCPercent(200) // the heap is small, and most of it is garbage
	workDir = must(os.MkdirTemp("", "verify-test-"))
	code := m.Run()
	check(os.RemoveAll(workDir))
	os.Exit(code)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

type bug struct{ name, files, declaration, reason, code string }

func readBugs() (bugs []*bug) {
	for line := range strings.Lines(string(must(os.ReadFile("testdata/bugs.txt")))) {
		if line[0] == '\t' {
			bugs[len(bugs)-1].code += line
		} else if fields := strings.Split(line+"|", "|"); line[0] != '#' && len(fields) > 3 {
			bugs = append(bugs, &bug{strings.TrimSpace(fields[0]), strings.TrimSpace(fields[1]), strings.TrimSpace(fields[2]), strings.TrimSpace(fields[3]), ""})
		}
	}
	return bugs
}

func (b *bug) inGenerator() bool {
	return strings.HasPrefix(b.files, "internal/") && !strings.HasPrefix(b.files, "internal/engine/")
}

// plant puts the bug's code at the top of its function, in the Go files under root. It acts if the
// expression on holds, which needs one import. changed has the files' new texts, by name.
func (b *bug) plant(root, on, needs string, changed map[string]string) error {
	for _, name := range must(filepath.Glob(filepath.Join(root, b.files))) {
		text := cmp.Or(changed[name], string(must(os.ReadFile(name))))
		at := strings.Index(text, b.declaration)
		if at < 0 {
			continue
		}
		at += strings.Index(text[at:], "{") + 1
		text = text[:at] + "\n" + strings.ReplaceAll(b.code, "ON", on) + text[at:]
		// The import shares the line of the package clause, since faults are located by their lines of Go.
		if imports := "; import " + needs; !strings.Contains(text, imports) {
			clause := strings.Index("\n"+text, "\npackage ")
			clause += strings.Index(text[clause:], "\n")
			text = text[:clause] + imports + text[clause:]
		}
		changed[name] = text
		return nil
	}
	return fmt.Errorf("bugs.txt is out of date: %s has no %q", b.files, b.declaration)
}

func goTool(dir string, args ...string) error {
	cmd := exec.Command("go", args...)
	cmd.Dir = dir
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, said)
	}
	return nil
}

// miscompile builds a generator with its bugs planted, and adds to the driver the lab as it is written with each.
func miscompile(module string) error {
	bugs := slices.DeleteFunc(readBugs(), func(b *bug) bool { return !b.inGenerator() })
	changed, replace, overlay := map[string]string{}, map[string]string{}, filepath.Join(workDir, "overlay.json")
	args := []string{"run", "-overlay", overlay, "./testdata/emitter", "testdata/lab", workDir}
	for _, b := range bugs {
		if err := b.plant(must(filepath.Abs("../../..")), fmt.Sprintf("env.Getenv(`PLANTED`) == %q", b.name), `env "os"`, changed); err != nil {
			return err
		}
		args = append(args, b.name)
	}
	for name, text := range changed {
		replace[name] = filepath.Join(workDir, filepath.Base(name))
		check(os.WriteFile(replace[name], []byte(text), 0o600))
	}
	replace[must(filepath.Abs("../../compile/gogen/tree/planted.go"))] = must(filepath.Abs("testdata/rewrite.go.txt"))
	check(os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": replace})), 0o600))
	if err := goTool(".", args...); err != nil {
		return err
	}
	for i, b := range bugs {
		name := fmt.Sprint("lab", i)
		check(os.Rename(filepath.Join(workDir, fmt.Sprint(i), "designs", "lab"), filepath.Join(module, "designs", name)))
		source := fmt.Sprintf("package main\nimport lab \"instep/designs/%s\"\nfunc init() { miscompiled[%q] = lab.Design }\n", name, b.name)
		check(os.WriteFile(filepath.Join(module, "driver", name+".go"), []byte(source), 0o600))
	}
	return nil
}

var driver = sync.OnceValues(func() (string, error) {
	module := filepath.Join(workDir, "module")
	for _, design := range []string{"testdata/lab", "testdata/fifo", "testdata/zoo", "testdata/fence", "testdata/relay"} {
		if _, err := build.Source(context.Background(), build.Options{Project: must(project.Open(design)), Emit: module, Unchecked: true}); err != nil {
			return "", err
		}
	}
	check(os.CopyFS(filepath.Join(module, "driver"), os.DirFS("testdata/driver")))
	check(os.CopyFS(filepath.Join(module, "plant"), os.DirFS("testdata/plant")))
	changed := map[string]string{}
	for _, b := range slices.DeleteFunc(readBugs(), (*bug).inGenerator) {
		env := "plant.Running"
		if strings.HasPrefix(b.declaration, "func (n *Node)") {
			env = "n.env"
		}
		if err := b.plant(module, fmt.Sprintf("plant.Is(%q, %s)", b.name, env), `"instep/plant"`, changed); err != nil {
			return "", err
		}
	}
	for name, text := range changed {
		check(os.WriteFile(name, []byte(text), 0o600))
	}
	if err := miscompile(module); err != nil {
		return "", err
	}
	binary := filepath.Join(workDir, "driver")
	return binary, goTool(module, "build", "-trimpath", "-o", binary, "./driver")
})

// recorded is the cluster folder of one simulated run.
type recorded struct {
	*deploy.Cluster
	t      *testing.T
	design string
	next   string // the design to which the run was upgraded, if it was
	output string // the driver's
}

// original is the folder that one run of the driver has left, and what it printed. Tests work on copies.
type original struct{ dir, output string }

// originals has, for each list of the driver's arguments, a function that runs it once. The simulator is deterministic.
var originals sync.Map

func runDriver(args []string) (original, error) {
	binary, err := driver()
	if err != nil {
		return original{}, err
	}
	dir := must(os.MkdirTemp(workDir, "run-"))
	said, err := exec.Command(binary, append([]string{dir}, args...)...).CombinedOutput()
	if err != nil {
		return original{}, fmt.Errorf("%w\n%s", err, said)
	}
	return original{dir, string(said)}, nil
}

func simulate(t *testing.T, scenario string, bug ...string) *recorded {
	t.Helper()
	args := append([]string{scenario}, bug...)
	once, _ := originals.LoadOrStore(fmt.Sprint(args), sync.OnceValues(func() (original, error) { return runDriver(args) }))
	run, err := once.(func() (original, error))()
	r := &recorded{t: t, design: "testdata/lab", output: run.output}
	if err != nil {
		t.Fatal(err)
	} else if strings.HasPrefix(scenario, "fifo") {
		r.design = "testdata/fifo"
	} else if name, _, _ := strings.Cut(scenario, "-"); name == "zoo" || name == "relay" {
		r.design = "testdata/" + name
	} else if strings.HasPrefix(scenario, "fence") {
		r.design = "testdata/fence"
	}
	if strings.Contains(scenario, "upgrade") {
		r.next = r.design
	}
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(run.dir)))
	r.Cluster = must(deploy.Load(dir))
	return r
}

func (r *recorded) witness(host int) string { return r.DataDir(host) + ".witness" }

func (r *recorded) recording() feed.Recording {
	recording := feed.OfCluster(r.Cluster)
	if r.next != "" {
		recording.Installed = func() string { return "next" }
		recording.Sources = func(hash string) string { return map[bool]string{true: r.next, false: r.design}[hash == "next"] }
	}
	for id := range recording.Hosts {
		recording.Hosts[id].Witness = func() []byte {
			data, _ := os.ReadFile(r.witness(id))
			return data
		}
	}
	return recording
}

func (r *recorded) open() *verify.Design {
	return must(verify.Open(cmp.Or(r.next, r.design), r.Replicas))
}

// expect verifies, and requires a verdict whose text has the given parts.
func (r *recorded) expect(opts verify.Options, verdict verify.Verdict, parts ...string) *verify.Result {
	r.t.Helper()
	result, err := verify.Run(r.t.Context(), r.open(), r.recording(), opts)
	if err != nil {
		r.t.Fatal(err)
	} else if result.Result != verdict {
		r.t.Fatalf("want %s, got:\n%v", verdict, result)
	}
	for _, part := range parts {
		if !strings.Contains(result.String(), part) {
			r.t.Fatalf("want %q in:\n%v", part, result)
		}
	}
	return result
}

// followUntil follows a recording until a verdict so far is the one wanted, and gives the last.
func (r *recorded) followUntil(recording feed.Recording, opts verify.Options, wanted func(*verify.Result) bool) *verify.Result {
	r.t.Helper()
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	stuck := time.AfterFunc(time.Minute, cancel) // from the last event that it replayed: it may get little of the processor
	defer stuck.Stop()
	var events int64
	isMet := false
	opts.Follow = true
	opts.Report = func(sofar *verify.Result) {
		if sofar.Events > events {
			events = sofar.Events
			stuck.Reset(time.Minute)
		}
		if wanted(sofar) {
			isMet = true
			cancel()
		}
	}
	result := must(verify.Run(ctx, r.open(), recording, opts))
	if ctx.Err() != nil && !isMet {
		r.t.Fatalf("the follower stays at %v", result)
	}
	return result
}

// edit makes the design a copy in which one text replaces another.
func (r *recorded) edit(old, text string) {
	dir := r.t.TempDir()
	check(os.CopyFS(dir, os.DirFS(r.design)))
	name := must(filepath.Glob(filepath.Join(dir, "*.tla")))[0]
	source := string(must(os.ReadFile(name)))
	if !strings.Contains(source, old) {
		r.t.Fatalf("the design has no %q", old)
	}
	check(os.WriteFile(name, []byte(strings.Replace(source, old, text, 1)), 0o600))
	r.design = dir
}
