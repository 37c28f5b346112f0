package balance_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"instep/internal/engine/clients/balance"
	"instep/internal/engine/process/deploy"
)

// world is a cluster whose groups take fixed rates, and whose leaders do as they are advised.
type world struct {
	*deploy.Cluster
	rates, requests []int64 // by group; by node
	leaders         []int   // by group
	reports         []balance.Report
	told            []time.Duration
	now             time.Duration
	down            int // a host that says nothing, or -1
}

type board struct {
	*world
	host int
}

func (b board) Tell(r balance.Report) { b.reports[b.host], b.told[b.host] = r, b.now }

func (b board) Heard(host int) (balance.Report, time.Duration) {
	if b.told[host] == 0 {
		return balance.Report{}, math.MaxInt64
	}
	return b.reports[host], b.now - b.told[host]
}

func newWorld(t *testing.T, rate func(group int) int64) *world {
	c, err := deploy.Place(deploy.Plan{Groups: 120, Replicas: 5, Layout: deploy.HostLayout, Hosts: 8, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	w := &world{Cluster: c, requests: make([]int64, len(c.Nodes)), leaders: make([]int, c.Groups),
		reports: make([]balance.Report, len(c.Hosts)), told: make([]time.Duration, len(c.Hosts)), down: -1}
	for g := range c.Groups {
		w.rates = append(w.rates, rate(g))
	}
	return w
}

// run gives the time of each move in half a minute, in which each host uses a share of a core.
func (w *world) run(share float64) (moves []time.Duration) {
	var balancers []*balance.Balancer
	for host := range w.Hosts {
		balancers = append(balancers, balance.New(w.Cluster, host, board{w, host}))
	}
	for w.now < 30*time.Second {
		w.now += balance.Window
		for g, index := range w.leaders {
			w.requests[w.Group(g)[index].ID] += int64(float64(w.rates[g]) * balance.Window.Seconds())
		}
		for host, b := range balancers {
			if host == w.down {
				continue
			}
			own, nodes := w.NodesOn(host), []balance.Node(nil)
			for _, n := range own {
				nodes = append(nodes, balance.Node{Leads: w.leaders[n.Group] == n.Index, Requests: w.requests[n.ID]})
			}
			for _, m := range b.Plan(w.now, time.Duration(share*float64(w.now)), nodes) {
				w.leaders[own[m.Slot].Group], moves = m.To, append(moves, w.now)
			}
		}
	}
	return moves
}

// loads is each host's share of the requests.
func (w *world) loads() []float64 {
	loads, sum := make([]float64, len(w.Hosts)), 0.0
	for _, rate := range w.rates {
		sum += float64(rate)
	}
	for g, index := range w.leaders {
		loads[w.Group(g)[index].Host] += float64(w.rates[g]) / sum
	}
	return loads
}

func hotKeys(group int) int64 {
	return 4000 + map[int]int64{3: 40_000, 20: 20_000, 25: 13_000, 77: 10_000}[group]
}

func TestHotKeysAreEvenedOutAndThenNothingMoves(t *testing.T) {
	w := newWorld(t, hotKeys)
	before := slices.Max(w.loads())
	moves := w.run(1)
	if after := slices.Max(w.loads()); before < 0.17 || after > 0.125*1.05 {
		t.Fatalf("the busiest host's share went from %.3f to %.3f", before, after)
	}
	if len(moves) > 30 || moves[len(moves)-1] > 10*time.Second {
		t.Errorf("leaders moved at %v", moves)
	}
}

func TestNoLeaderGoesToASilentHost(t *testing.T) {
	w := newWorld(t, hotKeys)
	w.down = 2
	before := w.loads()[2]
	if moves := w.run(1); len(moves) == 0 || w.loads()[2] != before {
		t.Errorf("after %d moves its share went from %.3f to %.3f", len(moves), before, w.loads()[2])
	}
}

func TestLeadersStay(t *testing.T) {
	for name, c := range map[string]struct {
		rate  func(int) int64
		share float64
	}{
		"on hosts with time to spare":               {hotKeys, 0.5},
		"under even load":                           {func(int) int64 { return 4000 }, 1},
		"if a tool has fewer clients than groups":   {func(g int) int64 { return int64(max(0, min(1, 50-g))) * 4000 }, 1},
		"if a tool has two clients for some groups": {func(g int) int64 { return 8000 - int64(g/80)*4000 }, 1},
	} {
		if moves := newWorld(t, c.rate).run(c.share); len(moves) > 0 {
			t.Errorf("%s: leaders moved at %v", name, moves)
		}
	}
}
