package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/process/machine"
)

// corpus gives one of the corpus's systems, unchanged, with our instep.toml beside it.
func corpus(t testing.TB, name string) string {
	t.Helper()
	source := "../../shared/corpus/mpcal-" + name
	if _, err := os.Stat(source); err != nil {
		t.Skip("the corpus is not present")
	}
	dir := design(t, source)
	settings, err := os.ReadFile("testdata/corpus/" + name + ".toml")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "instep.toml"), settings, 0o600))
	return dir
}

// system is one of the corpus's, and a client's view of it.
type system struct {
	name  string
	flags []string
	// open gives a function that does the i-th operation, from 0, and checks its result.
	open func(*cluster) func(i int)
}

var (
	dqueue       = system{"dqueue", nil, openQueue}
	loadBalancer = system{"load_balancer", nil, openBalancer}
	// The corpus's configuration shows that this design's invariant needs a perfect failure detector.
	proxy   = system{"proxy", []string{"--unchecked"}, openProxy}
	pbkvs   = system{"pbkvs", nil, openPrimaryBackup}
	raftkvs = system{"raftkvs", nil, openRaft}
	systems = []system{dqueue, loadBalancer, proxy, pbkvs, raftkvs}
)

func (s system) up(t testing.TB) (*cluster, func(int)) {
	c := up(t, corpus(t, s.name), s.flags...)
	return c, s.open(c)
}

func (s system) verify(c *cluster) verdict {
	if s.name == raftkvs.name {
		return c.verifyPerSender()
	}
	return c.verify()
}

var overtaken = regexp.MustCompile(`^pass: |^node .*the macro \w*FIFO\w* cannot yield this message`)

// verifyPerSender is for a design in which one sender's message can overtake another's. The corpus's link macros
// rule that out, and real links do not. So that is the one failure allowed, and the rest must pass without the macros.
func (c *cluster) verifyPerSender(flags ...string) verdict {
	c.t.Helper()
	v := c.verify(append(flags, "--skip-macros")...)
	if out, _ := exec.Command(tool, "verify", "--dir", c.Dir).Output(); !overtaken.Match(out) {
		c.t.Errorf("%s", out)
	}
	return v
}

// Nodes 0 to 2 consume, and node 3 produces. The item goes to whichever consumer asked first.
func openQueue(c *cluster) func(int) {
	items := make(chan int, 1)
	for consumer := range 3 {
		port := c.client(consumer, 0)
		ask := func(item *int) error { return port.call(true, item) }
		go func() {
			for item := 0; ask(&item) == nil; {
				items <- item
			}
			items <- -1
		}()
	}
	// The consumers' connections end with their nodes.
	c.t.Cleanup(func() {
		instep(c.t, 0, "down", "--dir", c.Dir)
		for range 3 {
			<-items
		}
	})
	stream := c.client(3, 1)
	return func(i int) {
		if ask[bool](c.t, stream, i); <-items != i {
			c.t.Fatalf("item %d did not come out", i)
		}
	}
}

func openBalancer(c *cluster) func(int) {
	clients := []*client{c.client(3, 0), c.client(4, 0)}
	return func(i int) {
		if path := fmt.Sprint("/", i); ask[string](c.t, clients[i%2], path) != "the page at "+path {
			c.t.Fatalf("%s gave another page", path)
		}
	}
}

// A server answers with its id, and the proxy with 100 if it suspects them all.
type proxied struct{ Body int }

func openProxy(c *cluster) func(int) {
	port := c.client(3, 0)
	return func(i int) {
		if r := ask[proxied](c.t, port, i); r.Body != 1 && r.Body != 2 {
			c.t.Fatalf("no server answered request %d", i)
		}
	}
}

type object = map[string]string

type backupResponse struct {
	From int
	Body struct{ Content string }
}

// Even operations put, and odd ones get what was just put.
func openPrimaryBackup(c *cluster) func(int) {
	puts, gets := c.client(3, 0), c.client(4, 1)
	return func(i int) {
		key, value := fmt.Sprint("key", i/2%100), fmt.Sprint("value", i/2)
		if i%2 == 0 {
			ask[backupResponse](c.t, puts, object{"key": key, "value": value})
		} else if got := ask[backupResponse](c.t, gets, object{"key": key}).Body.Content; got != value {
			c.t.Fatalf("%s is %q, not %q", key, got, value)
		}
	}
}

type raftResponse struct {
	MSource   int
	MResponse struct{ Value any }
}

// As above. Each key is put once, since this design's put keeps an old value.
func openRaft(c *cluster) func(int) {
	puts, gets := c.client(3, 0), c.client(4, 0)
	return func(i int) {
		key, value := fmt.Sprint("key", i/2), fmt.Sprint("value", i/2)
		if i%2 == 0 {
			ask[raftResponse](c.t, puts, object{"type": "put", "key": key, "value": value})
		} else if got := ask[raftResponse](c.t, gets, object{"type": "get", "key": key}).MResponse.Value; got != value {
			c.t.Fatalf("%s is %v, not %q", key, got, value)
		}
	}
}

func repeat(do func(int), from, to int) {
	for i := from; i < to; i++ {
		do(i)
	}
}

func TestTheCorpusSystemsRun(t *testing.T) {
	t.Parallel()
	for _, s := range systems {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			c, do := s.up(t)
			if repeat(do, 0, 200); s.verify(c).Messages < 400 {
				t.Error("too few messages were matched with their sending")
			}
		})
	}
}

func TestTheProxyTurnsToTheNextServer(t *testing.T) {
	t.Parallel()
	c, _ := proxy.up(t)
	port := c.client(3, 0)
	for server, next := range []int{2, 100} {
		c.kill(1 + server)
		if r := ask[proxied](t, port, 0); r.Body != next {
			t.Fatalf("the answer is %d, not %d", r.Body, next)
		}
	}
	instep(t, 0, "up", "--dir", c.Dir, "--revive")
	eventually(t, "a revived server answered", func() bool { return ask[proxied](t, port, 0).Body != 100 })
	c.verify()
}

// allSuspect is longer than pbkvs.toml's detector needs. The design assumes that all nodes learn of a failure
// at once, and a backup that a client turns to first fails an assertion. So clients must wait this long.
const allSuspect = 4 * time.Second

func TestABackupTakesOver(t *testing.T) {
	t.Parallel()
	c, do := pbkvs.up(t)
	repeat(do, 0, 21)
	c.kill(0)
	time.Sleep(allSuspect)
	repeat(do, 21, 41)
	c.kill(1)
	time.Sleep(allSuspect)
	repeat(do, 41, 60)
	c.verify()
}

func TestTheCorpusRaftElectsAnotherLeader(t *testing.T) {
	t.Parallel()
	c, do := raftkvs.up(t)
	repeat(do, 0, 21)
	c.kill(ask[raftResponse](t, c.client(4, 0), object{"type": "get", "key": "key0"}).MSource - 1)
	repeat(do, 21, 40)
	if _, said := instep(t, 2, "up", "--dir", c.Dir); !strings.Contains(said, "--revive") {
		t.Errorf("a node that forgot its vote was not refused: %s", said)
	}
	c.verifyPerSender("--invariant", "ElectionSafety")
}

// The design has `sm @@ (key :> value)`, in which TLA+ keeps the left side's value.
func TestTheCorpusRaftKeepsTheFirstValueOfAKey(t *testing.T) {
	t.Parallel()
	c, _ := raftkvs.up(t)
	port := c.client(3, 0)
	ask[raftResponse](t, port, object{"type": "put", "key": "k", "value": "first"})
	if r := ask[raftResponse](t, port, object{"type": "put", "key": "k", "value": "second"}); r.MResponse.Value != "first" {
		t.Fatalf("the value is %v", r.MResponse.Value)
	}
	c.verifyPerSender()
}

func TestTheCorpusRaftWithoutAStoreElectsALeader(t *testing.T) {
	t.Parallel()
	c := up(t, corpus(t, "raft"))
	eventually(t, "a node printed that it leads", func() bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(host int) bool {
			text, _ := os.ReadFile(machine.Machine{Cluster: c.Cluster}.LogFile(host))
			return strings.Contains(string(text), "BecomeLeader")
		})
	})
	c.verifyPerSender("--invariant", "ElectionSafety")
}

// Its clients put and get by themselves, without end. Each is three processes that share a clock.
func TestTheCorpusReplicatedStoreRuns(t *testing.T) {
	t.Parallel()
	c := up(t, corpus(t, "replicated_kv"))
	for _, results := range []*client{c.client(2, 0), c.client(3, 0)} {
		eventually(t, "a get saw a put", func() bool { return ask[any](t, results, true) == "value" })
	}
	c.verifyPerSender()
}

// The corpus's check of pbkvs passes only because its macros promise more than a network can give.
func TestWeakerMacrosBreakThePrimaryBackupStore(t *testing.T) {
	t.Parallel()
	for name, weaker := range map[string][3]string{
		"a detector can be wrong":         {"mapping @3[_] via PerfectFD", "mapping @3[_] via PracticalFD", "ConsistencyOK is violated"},
		"a message can be on its way yet": {"yield Len($variable.queue);", "with (n \\in 0..Len($variable.queue)) { yield n; };", "assertion failed"},
	} {
		dir := corpus(t, "pbkvs")
		edit(t, filepath.Join(dir, "pbkvs.tla"), weaker[0], weaker[1])
		out, _ := instep(t, 1, "check", dir)
		if !strings.Contains(string(out), weaker[2]) {
			t.Errorf("when %s:\n%s", name, out)
		}
	}
}

func TestMistakesInSettingsAreExplained(t *testing.T) {
	t.Parallel()
	for _, mistake := range []struct{ old, text, want string }{
		{`["failLabel"]`, `["failLable"]`, "no branch of an `either` is the macro `failLable`"},
		{`[resource.fd]`, `[resource.fdd]`, "the design has no variable fdd"},
		{`kind = "detector"`, `read = "~fd[key]"`, "needs the value that it stands for"},
		{`kind = "detector"`, `read = "1 +"`, "the read of fd:1:4"},
		{`kind = "detector"`, `kind = "private"`, "PracticalFD makes a choice"},
		{`replies = "output"`, `replies = "fd"`, "only an input has replies"},
		{`type = "Int"`, `type = "Integer"`, "the type of input:1:1: bad @type"},
		{`"LinkEnabled"`, `"Timer"`, "Timer is not a view of one"},
	} {
		dir := corpus(t, "proxy")
		edit(t, filepath.Join(dir, "instep.toml"), mistake.old, mistake.text)
		if _, said := instep(t, 2, "build", dir, "--unchecked", "--emit", t.TempDir()); !strings.Contains(said, mistake.want) {
			t.Errorf("with %s:\n%s", mistake.text, said)
		}
	}
}

// BenchmarkCorpus times one client's operations, one after another, with recording on.
func BenchmarkCorpus(b *testing.B) {
	for _, s := range systems {
		b.Run(s.name, func(b *testing.B) {
			c, do := s.up(b)
			repeat(do, 0, 2)
			for i := 2; b.Loop(); i++ {
				do(i)
			}
			v := s.verify(c)
			b.ReportMetric(float64(v.Events), "events")
			b.ReportMetric(float64(v.Events)/v.Seconds, "verified/s")
		})
	}
}

func TestAProgramEmbedsTheCorpusRaftsClients(t *testing.T) {
	t.Parallel()
	dir := corpus(t, "raftkvs")
	edit(t, filepath.Join(dir, "instep.toml"), "[constants]", "embedded = [\"client\"]\n[constants]")
	c := up(t, dir)
	sh := shell{t: t, dir: design(t, "testdata/raftclient")}
	sh.run("instep build "+dir+" --emit gen && go mod init example.com/client && go work init . gen", "")
	sh.run("go run . "+c.Dir, "a running node is refused: true\na aa\nb bb\nc cc\na bad request is refused: true\na stopped node refuses: true")
	c.verifyPerSender()
}

// A node of this design has two mailboxes on one link. While the primary's log is out of the checker's reach,
// the checker saves its progress with reads from both that it has yet to judge.
func TestReadsThatAwaitTheirSenderKeepTheirMailboxes(t *testing.T) {
	t.Parallel()
	c, do := pbkvs.up(t)
	m := machine.Machine{Cluster: c.Cluster}
	must(t, m.Stop(t.Context(), machine.Halt, machine.CheckerLock("")))
	repeat(do, 0, 21)
	c.kill(0)
	_, err := m.StartChecker("")
	must(t, err)
	c.awaitVerdict("the checker saved reads that it had not judged", func(soFar) bool {
		marks, _ := os.ReadFile(filepath.Join(c.Dir, "checked.json"))
		return strings.Contains(string(marks), `"owed"`)
	})
	c.verify()
}
