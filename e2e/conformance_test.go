package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// These tests drive each real resource with a seeded script, and then have the
// model checker find a behaviour of the resource's own mapping macro that gives the
// same answers. See testdata/probe. Each also falsifies an answer, which must leave no such behaviour.

// entry is one thing that a script did. Nodes have their ids in the design.
type entry struct {
	op               string
	node, to, n, got int64
}

const blocked = -1

type probe struct {
	*cluster
	*rand.Rand
	design   string
	commands map[int64]*client
	script   []entry
	bounds   map[string]int
	serial   int64
}

func newProbe(t *testing.T) *probe {
	t.Parallel()
	dir := design(t, "testdata/probe")
	p := &probe{cluster: up(t, dir, "--unchecked"), Rand: rand.New(rand.NewPCG(1, 2)), design: dir, commands: map[int64]*client{}, bounds: map[string]int{}}
	for i := range p.Nodes {
		p.commands[int64(i+1)] = p.client(i, 0)
	}
	return p
}

func (p *probe) do(op string, node, to, n int64) int64 {
	p.t.Helper()
	request := map[string]any{"op": op, "to": to, "n": n}
	got := ask[int64](p.t, p.commands[node], request)
	// A node may take the branch that answers "blocked" at any time, and that changes nothing.
	for try := 0; got == blocked && try < 8; try++ {
		got = ask[int64](p.t, p.commands[node], request)
	}
	p.script = append(p.script, entry{op, node, to, n, got})
	return got
}

// await repeats a command until its answer is good.
func (p *probe) await(op string, node, to int64, good func(int64) bool) {
	p.t.Helper()
	eventually(p.t, op+" gave the awaited answer", func() bool {
		if good(p.do(op, node, to, 0)) {
			return true
		}
		p.script = p.script[:len(p.script)-1] // only commands that change nothing are repeated
		return false
	})
}

func is(want int64) func(int64) bool { return func(got int64) bool { return got == want } }

func unblocked(got int64) bool { return got != blocked }

// fresh is a payload that no other has.
func (p *probe) fresh() int64 {
	p.serial++
	return p.serial
}

// fail kills a node, does some damage, and restarts it. budget is the model's name for that.
func (p *probe) fail(node int64, budget string, damage func(host int)) {
	p.t.Helper()
	p.commands[node].close()
	if p.kill(int(node - 1)); damage != nil {
		damage(int(node - 1))
	}
	p.restart()
	p.bounds[budget]++
	p.script = append(p.script, entry{op: "fault", node: node})
}

// check requires an exit code of the search for a script in the model.
func (p *probe) check(code int, script []entry) {
	p.t.Helper()
	var entries []string
	for _, e := range script {
		entries = append(entries, fmt.Sprintf("[op |-> %q, node |-> %d, to |-> %d, n |-> %d, got |-> %d]", e.op, e.node, e.to, e.n, e.got))
	}
	module := "---- MODULE Observed ----\nEXTENDS Integers\nScript == <<" + strings.Join(entries, ",\n") + ">>\n===="
	config := "CHECK_DEADLOCK FALSE\nCONSTANTS MayFail <- Due\n"
	for name, n := range p.bounds {
		config += fmt.Sprintf("%s = %d\n", name, n)
	}
	must(p.t, os.WriteFile(filepath.Join(p.design, "Observed.tla"), []byte(module), 0o600))
	must(p.t, os.WriteFile(filepath.Join(p.design, "probe.cfg"), []byte(config), 0o600))
	defer func() {
		if p.t.Failed() {
			p.t.Log(module)
		}
	}()
	instep(p.t, code, "check", p.design, "--goal", "Followed", "--workers", "2")
}

// conforms requires that the model allows the script, and refuses it with each of these entries added.
func (p *probe) conforms(impossible ...entry) {
	p.t.Helper()
	p.check(0, p.script)
	for _, e := range impossible {
		p.check(3, append(slices.Clone(p.script), e))
	}
}

func (p *probe) last() entry { return p.script[len(p.script)-1] }

func TestLinksConform(t *testing.T) {
	p := newProbe(t)
	ops := []string{"send", "send early", "cast", "cast early", "count", "length", "receive", "receive", "receive", "receive"}
	for i := range 200 {
		if p.do(ops[p.IntN(len(ops))], 1+p.Int64N(3), 1+p.Int64N(3), p.fresh()); i%60 == 59 {
			p.fail(1+p.Int64N(3), "MaxKills", nil)
		}
	}
	// A message to itself cannot be lost, so these two are read in order, and nothing of that lane is left.
	first, second := p.fresh(), p.fresh()
	p.do("send", 1, 1, first)
	p.do("send", 1, 1, second)
	p.await("receive", 1, 0, unblocked)
	for p.last().got != second {
		p.await("receive", 1, 0, unblocked)
	}
	p.conforms(entry{"receive", 1, 0, 0, first}, entry{"receive", 1, 0, 0, second}, entry{"length", 1, 0, 0, 1000})
	p.verify()
}

func TestReliableLinksConform(t *testing.T) {
	p := newProbe(t)
	p.bounds["LinkCapacity"] = 2
	unread, refused := map[int64]int{}, 0
	for range 200 {
		op, node, to := []string{"send", "send", "receive", "receive", "length"}[p.IntN(5)], 4+p.Int64N(2), 4+p.Int64N(2)
		switch got := p.do(op, node, to, p.fresh()); {
		case op == "send" && got == blocked:
			refused++
		case op == "send":
			unread[to]++
		case op == "receive" && got != blocked:
			unread[node]--
		}
	}
	for node, n := range unread {
		for range n {
			p.await("receive", node, 0, unblocked)
		}
	}
	if refused == 0 {
		t.Error("no lane was ever full")
	}
	p.await("send", 4, 5, unblocked)
	eventually(t, "a second message fitted", func() bool { return p.do("send", 4, 5, 999) != blocked })
	p.conforms(entry{"receive", 5, 0, 0, 999}, entry{"send", 4, 5, 998, 0})
	p.verify()
}

// line is a connection to the port under test.
type line struct {
	net.Conn
	id, seq int64
	in      *json.Decoder
}

func (p *probe) dial() *line {
	conn, err := net.Dial("tcp", p.Nodes[0].ClientAddr(1))
	must(p.t, err)
	p.t.Cleanup(func() { _ = conn.Close() })
	must(p.t, conn.SetDeadline(time.Now().Add(patience)))
	return &line{Conn: conn, id: p.fresh(), in: json.NewDecoder(conn)}
}

func (p *probe) request(l *line) int64 {
	l.seq++
	n := p.fresh()
	_, err := fmt.Fprintln(l, n)
	must(p.t, err)
	p.script = append(p.script, entry{"request", 1, l.id, n, l.seq})
	return n
}

func TestPortsConform(t *testing.T) {
	p := newProbe(t)
	for range 2 {
		lines, owner := []*line{p.dial(), p.dial(), p.dial()}, map[int64]*line{}
		for range 12 {
			for range 1 + p.IntN(3) {
				l := lines[p.IntN(3)]
				owner[p.request(l)] = l
			}
			p.await([]string{"take", "take early"}[p.IntN(2)], 1, 0, unblocked)
			l := owner[p.last().got%1000]
			var a struct{ Line, Reply int64 }
			must(t, l.in.Decode(&a))
			p.script = append(p.script, entry{"collect", 1, l.id, 0, 1000*a.Line + a.Reply})
		}
		must(t, lines[0].Close())
		p.script = append(p.script, entry{op: "hang up", node: 1, to: lines[0].id})
		eventually(t, "the closing was read", func() bool {
			p.do("take", 1, 0, 0)
			return p.do("closed", 1, 0, 0) != blocked
		})
		p.request(lines[1])
		p.fail(1, "MaxKills", nil)
	}
	beforeRestart := p.script[len(p.script)-2]
	p.do("take", 1, 0, 0)
	l := p.dial()
	p.request(l)
	second := p.request(l)
	p.conforms(entry{"take", 1, 0, 0, 2000 + second}, entry{"take", 1, 0, 0, 1000*beforeRestart.got + beforeRestart.n}, entry{"closed", 1, 0, 0, 0})
	p.verify()
}

// Their models allow any answer, so this also shows that the real ones give both.
func TestTimersAndDetectorsConform(t *testing.T) {
	p := newProbe(t)
	for range 3 {
		if p.await("timer", 1, 0, is(1)); p.do("timer", 1, 0, 0) != 1 || p.do("rearm", 1, 0, 0) != 0 {
			t.Error("a timer stays expired until it is rearmed, and no longer")
		}
	}
	p.await("suspect", 1, 2, is(0))
	p.fail(2, "MaxKills", func(int) { p.await("suspect", 1, 2, is(1)) })
	p.await("suspect", 1, 2, is(0))
	p.conforms(entry{"timer", 1, 0, 0, 2})
	p.verify()
}

// rename replaces the answers to op by small numbers, as the model has them.
func (p *probe) rename(op string, order func(distinct []int64)) (count int) {
	var distinct []int64
	for _, e := range p.script {
		if e.op == op && !slices.Contains(distinct, e.got) {
			distinct = append(distinct, e.got)
		}
	}
	order(distinct)
	for i, e := range p.script {
		if e.op == op {
			p.script[i].got = int64(1 + slices.Index(distinct, e.got))
		}
	}
	return len(distinct)
}

func TestClocksAndNoncesConform(t *testing.T) {
	p := newProbe(t)
	for i := range 60 {
		node := 1 + p.Int64N(3)
		if p.do("clock", node, 0, 0); p.do("nonce", node, 0, 0) <= 0 {
			t.Error("a nonce is not positive")
		}
		if time.Sleep(time.Millisecond); i%25 == 24 {
			p.fail(node, "MaxKills", nil)
		}
	}
	then := p.do("clock", 1, 0, 0)
	p.await("clock", 1, 0, func(now int64) bool { return now > then })
	p.bounds["MaxClock"] = p.rename("clock", slices.Sort)
	p.bounds["NoncesInAnyOrder"] = 0
	nonces := p.rename("nonce", func([]int64) {})
	p.conforms(entry{"clock", 1, 0, 0, p.last().got - 1}, entry{"nonce", 2, 0, 0, int64(nonces)})
	p.verify()
}

func TestBootConforms(t *testing.T) {
	const founded, intact, unknown, blank = 1, 2, 3, 4
	type scenario struct {
		run  func(p *probe)
		want int64
	}
	scenarios := map[string]scenario{
		"founding":           {func(*probe) {}, founded},
		"kill":               {func(p *probe) { p.do("arm", 1, 0, 1); p.fail(1, "MaxKills", nil) }, intact},
		"kill before arming": {func(p *probe) { p.fail(1, "MaxKills", nil) }, unknown},
		"kill after disarming": {func(p *probe) {
			p.do("arm", 1, 0, 1)
			p.do("arm", 1, 0, 0)
			p.fail(1, "MaxKills", nil)
		}, unknown},
		"reboot": {func(p *probe) {
			p.do("arm", 1, 0, 1)
			p.fail(1, "MaxReboots", func(host int) { must(p.t, os.Remove(p.Witness(host))) })
		}, unknown},
		"wipe": {func(p *probe) {
			p.do("arm", 1, 0, 1)
			p.fail(1, "MaxWipes", func(host int) { must(p.t, os.RemoveAll(p.DataDir(host))) })
		}, blank},
		"rollback": {func(p *probe) {
			p.do("arm", 1, 0, 1)
			backup := design(p.t, p.DataDir(0))
			p.do("count", 1, 0, 0)
			p.fail(1, "MaxRollbacks", func(host int) {
				must(p.t, os.RemoveAll(p.DataDir(host)))
				must(p.t, os.Rename(backup, p.DataDir(host)))
			})
		}, unknown},
	}
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		t.Run(name, func(t *testing.T) {
			p, s := newProbe(t), scenarios[name]
			p.do("count", 1, 0, 0)
			s.run(p)
			if p.do("count", 1, 0, 0); p.do("boot", 1, 0, 0) != s.want {
				t.Errorf("the boot state is %d, not %d", p.last().got, s.want)
			}
			p.conforms(entry{"boot", 1, 0, 0, s.want%4 + 1})
		})
	}
}
