package serve

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/host"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

const (
	// hungAfter is how long an iteration or a flush may take before the host counts as hung.
	hungAfter = host.HungAfter
	// maxRun keeps a node with many slow steps from hanging its host.
	maxRun = 20 * time.Millisecond
	// leaderlessAfter is longer than an election takes.
	leaderlessAfter = 2 * time.Second
	sampleEvery     = 100 * time.Millisecond
)

// health is what other threads know of the loop. They can tell it also when the loop cannot.
type health struct {
	nodes []deploy.Node // by slot
	fit   atomic.Bool   // the data is known to suit the design

	mu        sync.Mutex
	phase     admin.State // empty while the loop runs
	detail    string
	since     time.Time // the phase began, or the loop was last sampled
	flushWait time.Duration
	unheard   string      // see whyUnheard
	ledAt     []time.Time // by slot: when the node last knew of a leader, or needed none
	serves    []bool      // by slot: it serves, or its design does not say
	failed    []int       // the nodes that a step has stopped
}

func newHealth(nodes []deploy.Node) *health {
	return &health{nodes: nodes, phase: admin.Starting, since: time.Now(), ledAt: make([]time.Time, len(nodes)), serves: make([]bool, len(nodes))}
}

// enter begins a phase in which the loop does not run.
func (h *health) enter(phase admin.State, detail string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.phase = phase
	h.detail = detail
	h.since = time.Now()
}

// fail notes that a step has stopped a node.
func (h *health) fail(node int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failed = append(h.failed, node)
}

// sampleHealth is called in each iteration of the loop.
func (s *server) sampleHealth() {
	if s.config.Net.Now() < s.nextSample {
		return
	}
	s.nextSample = s.config.Net.Now() + sampleEvery
	if s.gossip != nil {
		s.gossip.Vouch(s.isWell)
	}
	s.contact.sample(s.config.Cluster, s.isWell)
	h, unheard := s.health, s.whyUnheard()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.since = time.Now()
	h.flushWait, h.unheard = s.host.FlushWait(), unheard
	slot := 0
	for status := range s.host.Loads() {
		if h.phase != "" || status.Role == "" || status.Role == port.Leader || status.Leader != 0 || s.config.Design.Declared.Status.Leader == "" {
			h.ledAt[slot] = h.since
		}
		h.serves[slot] = status.Serving || s.config.Design.Declared.Status.Serving == ""
		slot++
	}
	h.phase = ""
}

// isWell reports whether the watcher has a connection to a host, and nothing against it.
func (s *server) isWell(peer int) bool {
	health := s.host.Peer(peer)
	return health.Connected && !health.Suspected && len(health.Stopped)+len(health.Stuck) == 0
}

// state is empty if the loop runs, and has turned within patience.
func (h *health) state(patience time.Duration) (state admin.State, problem string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	const grain = 100 * time.Millisecond
	switch age := time.Since(h.since); {
	case h.phase != "" && h.detail != "":
		return h.phase, h.detail
	case h.phase != "":
		return h.phase, fmt.Sprintf("for %v", age.Round(grain))
	case age >= patience:
		return admin.Hung, fmt.Sprintf("its loop has been stuck in a step or a write for %v", age.Round(grain))
	case h.flushWait >= hungAfter:
		return admin.Hung, fmt.Sprintf("its disk has not finished a flush in %v", h.flushWait.Round(grain))
	case h.unheard != "":
		return unvouched, h.unheard
	}
	return "", ""
}

// idleGroups lists the groups of the nodes that do not serve.
func (h *health) idleGroups() (groups []int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for slot, n := range h.nodes {
		if h.phase != "" || !h.serves[slot] {
			groups = append(groups, n.Group)
		}
	}
	return groups
}

// ailments is what the host tells the others about its nodes.
func (h *health) ailments() hints.Ailments {
	if state, _ := h.state(hungAfter); state != "" {
		return hints.Ailments{All: true}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	var a hints.Ailments
	for slot, n := range h.nodes {
		if slices.Contains(h.failed, n.ID) {
			a.Nodes = append(a.Nodes, hints.Ailment{Node: n.ID, Condition: hints.Failed})
		} else if h.since.Sub(h.ledAt[slot]) >= leaderlessAfter {
			a.Nodes = append(a.Nodes, hints.Ailment{Node: n.ID, Condition: hints.Leaderless})
		}
	}
	return a
}
