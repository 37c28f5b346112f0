package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"instep/internal/model/project"
	"instep/internal/selftest/stamps"
)

// staleness keeps the answer of stampsAreStale, which takes many seconds.
var staleness struct {
	sync.Mutex
	known, stale bool
}

func stampsAreStale(t *testing.T) bool {
	staleness.Lock()
	defer staleness.Unlock()
	if !staleness.known {
		store, err := project.Open(design(t, "../designs/kv"))
		must(t, err)
		stale, err := stamps.Stale(store)
		must(t, err)
		staleness.known, staleness.stale = true, len(stale) > 0
	}
	return staleness.stale
}

func TestTheDemo(t *testing.T) {
	areStale := stampsAreStale(t) // before any parallel test, since it keeps this process so busy that their clients starve
	t.Parallel()
	if areStale {
		t.Skip("the store's stamps are stale, so the demo would run all its checks; .ci/run requires fresh ones")
	}
	var out, said bytes.Buffer
	dir := t.TempDir()
	cmd := exec.Command(tool, "demo", "--json", "--port", freePorts(t))
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, append(os.Environ(), "TMPDIR="+dir), &out, &said
	if err := cmd.Run(); err != nil {
		t.Fatalf("%v\n%s", err, &said)
	}
	var r struct {
		Result string
		Check  struct{ Result string }
		Load   struct{ Result string }
		Verify verdict

		Transfers struct {
			Crossed int `json:"between_groups"`
		}
	}
	must(t, json.Unmarshal(out.Bytes(), &r))
	if r.Transfers.Crossed == 0 {
		t.Error("it showed no transfer between groups")
	}
	if r.Result != "pass" || r.Check.Result != "ok" || r.Load.Result != "pass" || r.Verify.Result != "pass" || r.Verify.Restarts == 0 {
		t.Errorf("the result is %+v", r)
	}
	if text := said.String(); !strings.Contains(text, "killed node") || strings.Contains(text, "never ran") {
		t.Errorf("it said:\n%s", text)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

var (
	listedCommand = regexp.MustCompile(`(?m)^  ([a-z]+)  +[A-Z]`)
	namedPage     = regexp.MustCompile(`docs/\w+\.md`)
)

func TestEachCommandHasAnExample(t *testing.T) {
	t.Parallel()
	help, _ := instep(t, 0)
	commands := listedCommand.FindAllStringSubmatch(string(help), -1)
	if len(commands) < 2 || commands[0][1] != "demo" {
		t.Fatalf("the help is:\n%s", help)
	}
	for _, command := range commands[1:] {
		text, _ := instep(t, 0, command[1], "--help")
		if !regexp.MustCompile(`(?m)^\s+instep ` + command[1] + ` `).Match(text) {
			t.Errorf("no example in:\n%s", text)
		}
		for _, page := range namedPage.FindAllString(string(text), -1) {
			_, err := os.Stat(filepath.Join("..", page))
			must(t, err)
		}
	}
}

func TestMistakesGetAdvice(t *testing.T) {
	t.Parallel()
	if help, _ := instep(t, 0, "help", "up"); !strings.HasPrefix(string(help), "Usage: instep up") {
		t.Errorf("the help is:\n%s", help)
	}
	dir := design(t, "../designs/tickets")
	edit(t, filepath.Join(dir, "instep.toml"), `"json"`, `"JSON"`)
	for advice, args := range map[string][]string{
		`Run "instep up --help"`:          {"up"},
		`Run "instep --help"`:             {"stauts"},
		"give --dir, --addr or --merge":   {"load"},
		"instep new designs/kv --from kv": {"check", "designs/kv"},
		`or "orders", not "JSON"`:         {"build", dir},
		"holds no cluster":                {"verify", "--dir", dir},
	} {
		if _, said := instep(t, 2, args...); !strings.Contains(said, advice) {
			t.Errorf("%v said %s", args, said)
		}
	}
}

func TestAWrongCommandLineGetsOneJSONObject(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{{"stauts", "--json"}, {"--json", "rotate", "keys"}, {"status", "--dri", "run", "--json"}, {"up", "--json"}} {
		out, _ := instep(t, 2, args...)
		var said struct{ Result string }
		if err := json.Unmarshal(out, &said); err != nil || said.Result != "reject" {
			t.Errorf("%v printed %q: %v", args, out, err)
		}
	}
}

func TestNewCopiesEachBundledDesign(t *testing.T) {
	t.Parallel()
	bundled, err := os.ReadDir("../designs")
	must(t, err)
	for _, d := range bundled {
		if d.Name() == "replication" {
			continue // a library, which the copy of kv includes
		}
		dir := t.TempDir()
		instep(t, 0, "new", dir, "--from", d.Name())
		instep(t, 0, "build", dir, "--unchecked", "--emit", t.TempDir())
	}
}

func TestStatusSaysWhyANodeStopped(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/tickets")
	edit(t, filepath.Join(dir, "tickets.tla"), "last := last + 1;", "assert last < 0;")
	c := up(t, dir, "--unchecked")
	if err := c.client(0, 0).call("take", new(int)); err == nil {
		t.Fatal("the node answered")
	}
	eventually(t, "the node was down", func() bool { return c.status()[0].Role == "down" })
	if got, want := c.status()[0].Problem, "node 0 (group 0, self = 1): tickets.tla:19:21: assertion failed"; !strings.HasPrefix(got, want) {
		t.Errorf("the problem is %q, not %q", got, want)
	}
	c.restart()
	if c.kill(0); c.status()[0].Problem != "" {
		t.Errorf("a killed node has the problem %q", c.status()[0].Problem)
	}
}

// A procedure's variable may have the name of its caller's, and a node may recurse deeper than the evaluator.
func TestVerifyFailsNoGoodRun(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/sums"), "--unchecked")
	if sum := ask[int](t, c.client(0, 0), 4); sum != 10 {
		t.Errorf("the sum is %d", sum)
	}
	c.verify()
	c.restart()
	ask[int](t, c.client(0, 0), 30000)
	instep(t, 0, "down", "--dir", c.Dir)
	if out, _ := instep(t, 3, "verify", "--dir", c.Dir); !strings.Contains(string(out), "recursion is more than") {
		t.Errorf("verify says %s", out)
	}
}
