package redis

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"instep/gateway/respio"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/process/deploy"
)

// answerAll gives each of a node's requests the same reply, and shows the requests.
func (n *fakeNode) answerAll(a reply) (shown string) {
	requests, _ := n.Requests()
	for _, q := range requests {
		shown += showRequest(q.Body)
		n.Reply(q.Conn, q.Seq, a.body())
	}
	return shown
}

func page(words ...string) reply { return reply{kind: "list", items: [][]string{words}} }

// scanOnce sends a SCAN, requires that it reaches a group with a cursor, and gives the next cursor and the keys.
func (h *hostRig) scanOnce(t *testing.T, command string, group int, place string, a reply) (next, keys string) {
	t.Helper()
	h.send(command + "\n")
	if asked := h.nodes[group].answerAll(a); !strings.HasPrefix(asked, `scan  ["`+place+`"`) {
		t.Fatalf("for %s, group %d was asked %q", command, group, asked)
	}
	lines := strings.Split(string(h.out), "\r\n")
	h.out = nil
	for i := 5; i < len(lines); i += 2 {
		keys += lines[i]
	}
	return lines[2], keys
}

// The nodes that lead when the host's do not.
const (
	otherOfB = "127.0.0.1:7001"
	otherOfA = "127.0.0.1:7004"
)

func pageReply(cursor uint64, keys ...string) string {
	text := strconv.FormatUint(cursor, 10)
	return fmt.Sprintf("*2\r\n$%d\r\n%s\r\n", len(text), text) + resp(keys...)
}

func TestAScanOfAHostGoesThroughItsHomeGroups(t *testing.T) {
	h := newHostRig()
	next, keys := h.scanOnce(t, "scan 0 match [ab]", 0, "0", page("64", "a", "b", "c"))
	if keys != "ab" {
		t.Errorf("the pattern left %q", keys)
	}
	next, _ = h.scanOnce(t, "scan "+next, 0, "64", page("0"))
	if next, keys = h.scanOnce(t, "scan "+next, 1, "0", page("0", "d")); next != "0" || keys != "d" {
		t.Errorf("the last page is %s %q", next, keys)
	}
	h.send(fmt.Sprintf("scan x\nscan -1\nscan 18446744073709551615\nscan 64\nscan %d\n", hostCursor(2, 0)))
	h.expect(t, strings.Repeat("-"+respio.ErrCursor+"\r\n", 5))
	if hostCursor(deploy.Slots-1, 1<<CursorBits-1) >= 1<<53 {
		t.Error("a client that keeps its cursor as a float would round it")
	}
}

func TestAHomeGroupThatIsLedElsewhereIsScannedThere(t *testing.T) {
	h := newHostRig()
	h.router.cluster.Password = "sesame"
	h.lead(0, false)
	h.send(fmt.Sprintf("scan 0 match a*\nping\nscan %d\n", hostCursor(0, 64)))
	leader := h.dialled[otherOfB]
	leader.expect(t, resp("AUTH", "sesame")+resp("scan", "0", "match", "a*")+resp("scan", "64"))
	for _, b := range "+OK\r\n" + pageReply(64, "a\r\n", "") + pageReply(0) {
		leader.send(string(b))
	}
	h.expect(t, pageReply(hostCursor(0, 64), "a\r\n", "")+"+PONG\r\n"+pageReply(hostCursor(1, 0)))
	if h.pass(2*patience, 0, 1); !leader.closed || h.router.stats.Owed != 0 {
		t.Error("the idle relay was kept, or something is still owed")
	}
}

func TestAHostAddsUpTheSizesOfItsHomeGroups(t *testing.T) {
	h := newHostRig()
	h.send("dbsize\nping\n")
	h.nodes[1].answerAll(reply{kind: "int", n: 30})
	h.expect(t, "")
	h.nodes[0].answerAll(reply{kind: "int", n: 12})
	h.expect(t, ":42\r\n+PONG\r\n")

	h.send("dbsize\n")
	h.nodes[1].answerAll(reply{kind: "int", n: 30})
	h.nodes[0].answerAll(reply{kind: "moved", n: 2})
	h.lead(0, false)
	h.expect(t, "-"+respio.ErrInterrupted+"\r\n")

	h.send("dbsize\n")
	h.nodes[1].answerAll(reply{kind: "int", n: 30})
	h.expect(t, "")
	h.dialled[otherOfB].send(":12\r\n")
	h.expect(t, ":42\r\n")

	h.lead(0, true) // the connection's lane is still barred
	h.send("dbsize\n")
	h.nodes[1].answerAll(reply{kind: "int", n: 30})
	h.dialled[nodeOfB].send(":12\r\n")
	h.expect(t, ":42\r\n")
}

func TestAGroupThatDoesNotAnswerIsNeverPassedOver(t *testing.T) {
	for name, failure := range map[string]struct {
		cause func(h *hostRig, leader *rig)
		want  string
	}{
		"a redirect":  {func(_ *hostRig, l *rig) { l.send("-MOVED 0 127.0.0.1:7002\r\n") }, respio.ErrInterrupted},
		"a dead node": {func(_ *hostRig, l *rig) { l.handler.Closed(nil) }, respio.ErrInterrupted},
		"nonsense":    {func(_ *hostRig, l *rig) { l.send("*x\r\n") }, respio.ErrInterrupted},
		"a refusal":   {func(_ *hostRig, l *rig) { l.send("-" + errBusy + "\r\n") }, errBusy},
		"silence":     {func(h *hostRig, _ *rig) { h.pass(answerTimeout) }, respio.ErrTimeout},
		"a stop":      {func(h *hostRig, _ *rig) { h.nodes[0].Shutdown(); h.nodes[1].Shutdown() }, respio.ErrInterrupted},
	} {
		for _, command := range []string{"dbsize\n", "scan 0\n"} {
			t.Run(name, func(t *testing.T) {
				h := newHostRig()
				h.lead(0, false)
				h.send(command)
				h.nodes[1].answerAll(reply{kind: "int", n: 30})
				failure.cause(h, h.dialled[otherOfB])
				h.expect(t, "-"+failure.want+"\r\n")
			})
		}
	}
}

func TestARelayOutlivesTheClientThatItServes(t *testing.T) {
	h := newHostRig()
	h.lead(0, false)
	h.lead(1, false)
	h.send("dbsize\n")
	h.reconnect("dbsize\n")
	h.dialled[otherOfA].send(":1\r\n:20\r\n")
	h.dialled[otherOfB].send(":2\r\n:30\r\n")
	h.expect(t, ":50\r\n")
}

// A host's address would stand for other groups, and redis-py takes a master that a MOVED names again for a replica.
func TestAFollowerNeverRedirectsAScan(t *testing.T) {
	for _, command := range []string{"dbsize\n", "scan 0\n"} {
		h := newHostRig()
		h.lead(0, false)
		plain, library := h.another(), h.another()
		plain.send(command)
		library.send("client setinfo lib-name x\n" + command)
		h.pass(0, 0)
		plain.expect(t, "-"+errOldMap+"\r\n")
		library.expect(t, "+OK\r\n-"+errOldMap+"\r\n")
	}
}

func TestAScanGoesOnAtTheNewLeaderOfAGroupThatMovedBeforeItsTurn(t *testing.T) {
	h := newHostRig()
	next, _ := h.scanOnce(t, "scan 0", 0, "0", page("0"))
	h.send("scan " + next + "\n")
	h.nodes[1].answerAll(reply{kind: "moved", n: 2})
	h.lead(1, false)
	h.expect(t, "-"+respio.ErrInterrupted+"\r\n")
	h.send("scan " + next + "\n")
	h.dialled[otherOfA].expect(t, resp("scan", "0"))
	h.dialled[otherOfA].send(pageReply(0, "a"))
	h.expect(t, pageReply(0, "a"))
}

// The node that opens the stand-in leads, and the dead group comes back.
func TestAStandInNeverAnswersForAGroup(t *testing.T) {
	r := newRig("")
	r.router.hints.SetConditions(hints.Conditions{3: hints.Silent, 4: hints.Silent, 5: hints.Silent})
	r.send("cluster slots\n")
	if want := "*3\r\n:8192\r\n:16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:9999\r\n"; !strings.Contains(string(r.out), want) {
		t.Fatalf("the map is %q", r.out)
	}
	r.router.hints.SetConditions(nil)
	client := new(rig)
	client.handler = r.acceptLast(client)
	client.send("ping\nscan 0\nscan 64\ndbsize\nget a\n")
	client.expect(t, "+PONG\r\n"+strings.Repeat("-"+errStandIn+"\r\n", 3)+"-MOVED 15495 127.0.0.1:7003\r\n")
}

// mastersOf gives the addresses of the masters in a reply to CLUSTER SLOTS, and requires that no two in a row are the same.
func mastersOf(t *rapid.T, slots []byte) (addrs []string) {
	next := 0
	for _, m := range regexp.MustCompile(`\*\d+ :(\d+) :(\d+) \*3 \$9 (\S+) :(\d+)`).FindAllStringSubmatch(strings.ReplaceAll(string(slots), "\r\n", " "), -1) {
		addr := m[3] + ":" + m[4]
		if m[1] != strconv.Itoa(next) || next > 0 && addrs[len(addrs)-1] == addr {
			t.Fatalf("the range %s-%s leaves a gap, or belongs to the last", m[1], m[2])
		}
		next = must(strconv.Atoi(m[2])) + 1
		addrs = append(addrs, addr)
	}
	if next != deploy.Slots {
		t.Fatalf("the map ends at %d", next)
	}
	return slices.Compact(slices.Sorted(slices.Values(addrs)))
}

func TestEveryMapStandsForEachGroupOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := must(deploy.Place(deploy.Plan{Groups: rapid.IntRange(1, 12).Draw(t, "groups"), Replicas: 3, Layout: deploy.HostLayout,
			Hosts: rapid.IntRange(3, 8).Draw(t, "hosts"), Port: 7000, Routed: true}))
		r := NewRouter(new(rig), c, hints.NewTable(c.Groups), storeCodec)
		for group := range c.Groups {
			r.hints.Announce(group, rapid.IntRange(0, 2).Draw(t, "leader"), 1)
		}
		var e respio.Encoder
		(&conn{router: r, byHost: true}).slots(&e)
		masters := mastersOf(t, e.Buf)
		for group := range c.Groups {
			home := c.Hosts[c.Group(group)[0].Host].Client
			standing := slices.DeleteFunc(slices.Clone(masters), func(addr string) bool {
				return addr != home && !slices.ContainsFunc(c.Group(group), func(n deploy.Node) bool { return n.Client == addr })
			})
			if len(standing) != 1 {
				t.Fatalf("of the masters %v, group %d has %v", masters, group, standing)
			}
		}
	})
}

// go-redis sends a scan for a tag only there.
func TestSomeLibrariesGetAsASlotsMasterTheAddressThatScansIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := must(deploy.Place(deploy.Plan{Groups: rapid.IntRange(1, 12).Draw(t, "groups"), Replicas: 3, Layout: deploy.HostLayout,
			Hosts: rapid.IntRange(3, 8).Draw(t, "hosts"), Port: 7000, Routed: true}))
		r := NewRouter(new(rig), c, hints.NewTable(c.Groups), storeCodec)
		for group := range c.Groups {
			r.hints.Announce(group, rapid.IntRange(0, 2).Draw(t, "leader"), 1)
		}
		client := &conn{router: r, byHost: true, library: library{libName: "go-redis(,go1.26)"}}
		var e respio.Encoder
		client.slots(&e)
		masters := mastersOf(t, e.Buf)
		for _, s := range client.allShards() {
			for _, slots := range s.slots {
				master, home := s.servers[0].addr, c.Hosts[r.home(slots.Group)].Client
				isAtOwnNode := master == c.Nodes[r.master(slots.Group)].Client && !slices.Contains(masters, home)
				if !slices.Contains(masters, master) || master != home && !isAtOwnNode {
					t.Fatalf("of the masters %v, group %d has %s, and its home is %s", masters, slots.Group, master, home)
				}
			}
		}
	})
}

func TestALibraryThatScansAcrossMapsIsSentToTheProxy(t *testing.T) {
	for version, isRefused := range map[string]bool{"1.6.0": false, "6.1.0": false, "6.2.0": true, "7.0.0": true} {
		r := newRig("")
		r.send("client setinfo lib-name node-redis\nclient setinfo lib-ver " + version + "\nscan 0\ndbsize\n")
		if taken := r.take(); strings.Contains(string(r.out), errMiscount) != isRefused || len(taken) == 0 || (len(taken) == 1) != isRefused {
			t.Errorf("from %s, the node got %q and the client %q", version, taken, r.out)
		}
	}
}

func TestAHostKeepsItsAddressWhileItLeadsAnyGroup(t *testing.T) {
	c := must(deploy.Place(deploy.Plan{Groups: 6, Replicas: 3, Layout: deploy.HostLayout, Hosts: 3, Port: 7000, Routed: true}))
	r := NewRouter(new(rig), c, hints.NewTable(c.Groups), storeCodec)
	for want, masters := range map[string][]int{
		"[7024 7024 7025 7025 7026 7026]": {0, 3, 6, 9, 12, 15},
		"[7025 7024 7025 7025 7026 7026]": {1, 3, 6, 9, 12, 15},
		"[7001 7005 7025 7025 7026 7026]": {1, 5, 6, 9, 12, 15},
	} {
		var ports []int
		for _, m := range r.fronts(masters, true, false) {
			ports = append(ports, m.port)
		}
		if fmt.Sprint(ports) != want {
			t.Errorf("the leaders %v are at %v, not %s", masters, ports, want)
		}
	}
}

func TestPatternsMatchAsTheirRegularExpressionsDo(t *testing.T) {
	meanings := map[string]string{"a": "a", "b": "b", "*": ".*", "?": ".", `\*`: `\*`, "[ab]": "[ab]", "[^a]": "[^a]", "[c-a]": "[a-c]", `[\]*]`: `[\]*]`}
	items := rapid.SampledFrom([]string{"a", "b", "*", "*", "?", `\*`, "[ab]", "[^a]", "[c-a]", `[\]*]`})
	rapid.Check(t, func(t *rapid.T) {
		var pattern, expression string
		for _, item := range rapid.SliceOfN(items, 0, 7).Draw(t, "items") {
			pattern += item
			expression += meanings[item]
		}
		compiled := regexp.MustCompile("^" + expression + "$")
		for _, text := range rapid.SliceOfN(rapid.StringOfN(rapid.RuneFrom([]rune("abc*]")), 0, 6, -1), 20, 20).Draw(t, "texts") {
			if got := compileGlob([]byte(pattern)).matches([]byte(text)); got != compiled.MatchString(text) {
				t.Fatalf("%q against %q gives %v", pattern, text, got)
			}
		}
	})
}

func TestPatternsOfManyItems(t *testing.T) {
	for _, n := range []int{62, 63, 64, 65, 128, 4000} {
		run := strings.Repeat("a", n)
		for pattern, steps := range map[string]int{"*" + run + "*?b": 1, "*" + run[1:] + "[a]*?b": (n + 63) / 64} {
			g := compileGlob([]byte(pattern))
			if g.steps() != steps {
				t.Errorf("a run of %d takes %d steps for a byte, not %d", n, g.steps(), steps)
			}
			texts := map[string]bool{run + "ab": true, run + "b": false, "b" + run + run + "xb": true, run + run: false}
			for text, want := range texts {
				if g.matches([]byte(text)) != want {
					t.Errorf("with runs of %d, a text of %d bytes gives %v", n, len(text), !want)
				}
			}
		}
	}
}

func TestARelayLogsInWithEitherPasswordOfARotation(t *testing.T) {
	const ok, wrong = "+OK\r\n", "-" + respio.ErrWrongPass + "\r\n"
	for logins, want := range map[string]string{
		wrong + ok:    pageReply(hostCursor(1, 0)), // the other machine has missed the rotation
		ok + wrong:    pageReply(hostCursor(1, 0)), // this one has missed its end
		wrong + wrong: "-" + respio.ErrInterrupted + "\r\n",
	} {
		h := newHostRig()
		h.router.cluster.Password, h.router.cluster.LastPassword = "new", "last"
		h.lead(0, false)
		h.send("scan 0\n")
		leader := h.dialled[otherOfB]
		leader.expect(t, resp("AUTH", "new")+resp("AUTH", "last")+resp("scan", "0"))
		leader.send(logins + pageReply(0))
		h.expect(t, want)
	}
}
