package advisor_test

import (
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"instep/internal/engine/clients/advisor"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/host"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/network/link"
	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
)

const (
	ms    = time.Millisecond
	step  = 100 * ms
	hosts = 10
)

// world is a cluster without a design. Each host has the figures that a test gives it, and leaders do as they are advised.
type world struct {
	*deploy.Cluster
	t        *testing.T
	rand     *rand.Rand
	now      time.Duration
	machines []*machine
	leaders  []int // by group
	terms    []int64
	moves    []time.Duration
	cut      map[[2]int]bool
	// each is called before every step.
	each func()
}

// machine is one host of a world.
type machine struct {
	*world
	id      int
	nodes   []deploy.Node
	advisor *advisor.Advisor
	table   *hints.Table
	note    string
	stats   host.Stats
	sick    map[[2]int]bool // by group and index, as its nodes have been told

	delay, jitter, flush time.Duration
	loss                 float64
	idle                 bool // no client's request reaches it
	losesLead            bool // a node of it that is handed the lead loses it to the next
}

func newWorld(t *testing.T, groups, replicas int) *world {
	c, err := deploy.Place(deploy.Plan{Groups: groups, Replicas: replicas, Layout: deploy.HostLayout, Hosts: hosts, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	w := &world{Cluster: c, t: t, rand: rand.New(rand.NewPCG(1, 2)), leaders: make([]int, groups), terms: make([]int64, groups),
		cut: map[[2]int]bool{}, each: func() {}}
	for id := range c.Hosts {
		m := &machine{world: w, id: id, nodes: c.NodesOn(id), table: hints.NewTable(groups), sick: map[[2]int]bool{}, delay: ms, flush: ms}
		m.advisor = advisor.New(c, id, m, m.table, slog.New(slog.DiscardHandler))
		w.machines = append(w.machines, m)
	}
	w.run(5 * time.Second)
	return w
}

func (m *machine) Peer(id int) link.Health {
	if m.cut[[2]int{m.id, id}] || m.cut[[2]int{id, m.id}] {
		return link.Health{Suspected: true}
	}
	other := m.machines[id]
	return link.Health{Connected: true, Fastest: m.delay + other.delay, RoundTrip: m.delay + other.delay + m.jitter,
		Loss: m.loss, Vitals: link.Vitals{Note: other.note}}
}

func (m *machine) SetNote(note string)      { m.note = note }
func (m *machine) Stats() host.Stats        { return m.stats }
func (m *machine) FlushWait() time.Duration { return 0 }

func (m *machine) Loads() iter.Seq2[port.Status, int64] {
	return func(yield func(port.Status, int64) bool) {
		for _, n := range m.nodes {
			status := port.Status{Role: "follower"}
			if m.leaders[n.Group] == n.Index {
				status.Role = port.Leader
			}
			yield(status, 0)
		}
	}
}

func (m *machine) step() {
	if !m.idle && m.leads(m.id) > 0 {
		m.table.Referrals.Arrive()
	}
	if m.flush > 0 {
		m.stats.FlushTime.Count++
		m.stats.FlushTime.Sum += m.flush
	}
	for _, order := range m.advisor.Plan(m.now) {
		group := m.nodes[order.Slot].Group
		switch {
		case order.Name != declare.Move:
			m.sick[[2]int{group, order.Index}] = order.Name == declare.Sick
		case m.machineOf(group, order.Index).losesLead:
			m.moves = append(m.moves, m.now)
			m.elect(group, order.Index+1)
		default:
			m.moves = append(m.moves, m.now)
			m.elect(group, order.Index)
		}
	}
}

func (w *world) machineOf(group, index int) *machine { return w.machines[w.Group(group)[index].Host] }

func (w *world) elect(group, index int) {
	w.leaders[group] = index
	w.terms[group]++
	for _, m := range w.machines {
		m.table.Announce(group, index, w.terms[group])
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += step
		w.each()
		for _, m := range w.machines {
			m.step()
		}
	}
}

// leads counts the groups that some hosts lead.
func (w *world) leads(ids ...int) (groups int) {
	for group, index := range w.leaders {
		if slices.Contains(ids, w.Group(group)[index].Host) {
			groups++
		}
	}
	return groups
}

func (w *world) expectMoves(want int, when string) {
	w.t.Helper()
	if len(w.moves) != want {
		w.t.Fatalf("%s, leaders moved at %v; want %d moves", when, w.moves, want)
	}
}
