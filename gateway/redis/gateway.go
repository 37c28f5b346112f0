package redis

import (
	"slices"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/process/deploy"
)

const (
	// electionHold is how long after losing its leader a node waits for the next, before it redirects to a guess.
	electionHold = 800 * time.Millisecond
	// guessHold is the least delay of a redirect to a guess: clients follow one without a pause.
	guessHold = 100 * time.Millisecond
	// doubtHold is how long a redirect waits for the lead to leave a node that clients do not seem to reach.
	doubtHold = 800 * time.Millisecond
	// answerTimeout is inside the shortest timeout after which a stock client resends, which is 2 s.
	answerTimeout = 1500 * time.Millisecond
	// On slow disks a node has longer, by the time of this many commits: the one under way, and a write's own.
	slowCommits = 2
	// barredIdle is the silence after which a barred connection can be closed without meeting a request.
	barredIdle = 500 * time.Millisecond
	// hostTick is the least time between two looks at the connections to a host's address, whichever node's tick it is.
	hostTick = 5 * time.Millisecond
	// probeEvery is how often a request goes to a node that has stopped answering.
	probeEvery = 2 * time.Second
	// patience is the time that a client has to log in, and that a slow node has to answer.
	patience = 30 * time.Second

	maxPending = 32 << 20 // the work at a node past which light connections wait too
	perRequest = 128      // the work of a request beyond its bytes, for each of its keys
	largeUnit  = 8 << 10
	chunkSize  = 32 << 10
)

// Gateway is one node's port for Redis clients.
type Gateway struct {
	router   *Router
	node     deploy.Node
	ordinal  int // among the host's
	door     *door
	lanes    map[int64]*lane
	last     *lane // the one that was last replied to
	lastLane int64
	paused   []*conn
	line     line

	requests, requestsTaken []port.Request
	closed, closedTaken     []int64
	ready                   *bool // see port.Flagging

	pending   int // bytes of requests that are owed an answer
	abandoned backlog
	probed    time.Duration
	answered  int64
	counted   int64         // answered, at the last tick
	workedAt  time.Duration // the last tick at which that had grown
	owed      int           // requests that it has not answered
	replySize int           // the mean of recent replies

	waryUntil time.Duration // see rush.go

	suspect     *conn         // the connection that is being probed
	suspectedAt time.Duration // workedAt, as of the last probe
	lookAt      time.Duration // before that, the suspect cannot have been silent for long enough

	status     port.Status
	target     int           // the index of the node to which the group's clients are sent
	followed   int           // the index of the last other node that led
	unsure     bool          // target is not known to lead
	lostAt     time.Duration // since when
	overruleAt time.Duration // see insist; 0 unless the hints contradict a serving leader
	vouchAt    time.Duration // see vouchFor; 0 unless the hints lack the leader that the node follows
	stopping   bool

	// recent has lanes that were replied to, by the low bits of their ids. The map would cost three cache misses.
	recent [64]*lane
}

// backlog is the requests that the node may still hold, though no client waits
// for them. An answer that comes in time shows that the node has caught up.
type backlog struct{ count, bytes int }

func (b *backlog) add(count, bytes int) {
	b.count += count
	b.bytes += bytes
}

var _ port.Frontend = (*Gateway)(nil)

func (g *Gateway) leads() bool { return g.target == g.node.Index }

// serves reports whether the node is known to lead.
func (g *Gateway) serves() bool { return g.leads() && !g.unsure && !g.stopping }

// FlagAt implements port.Flagging.
func (g *Gateway) FlagAt(ready *bool) { g.ready = ready }

// Requests implements port.Frontend.
func (g *Gateway) Requests() (requests []port.Request, closed []int64) {
	if len(g.paused) > 0 {
		g.paused = slices.DeleteFunc(g.paused, (*conn).resume)
	}
	if len(g.line.conns) > 0 {
		g.advance()
	}
	*g.ready = len(g.paused)+len(g.line.conns) > 0
	if len(g.requests)+len(g.closed) == 0 {
		return nil, nil
	}
	if len(g.requests) > 0 {
		g.router.hints.Referrals.Arrive()
	}
	clear(g.requestsTaken)
	g.requests, g.requestsTaken = g.requestsTaken[:0], g.requests
	g.closed, g.closedTaken = g.closedTaken[:0], g.closed
	return g.requestsTaken, g.closedTaken
}

// holds reports whether the redirect of a request that arrived at a time should still wait for a leader.
func (g *Gateway) holds(arrived time.Duration) bool {
	now := g.router.net.Now()
	if g.stopping {
		// Until there is another leader, the others would send the client straight back.
		hinted, _ := g.router.hints.Leader(g.node.Group)
		return hinted == g.node.Index && now < arrived+guessHold
	}
	if g.router.hints.Referrals.Doubted(g.node.Group) && now < arrived+doubtHold {
		return true
	}
	return g.unsure && now < max(arrived+guessHold, min(arrived, g.lostAt)+electionHold)
}

// mayAnswer reports whether it is too early to give up on a request.
// A node that goes on answering others is only slow, and has longer.
func (g *Gateway) mayAnswer(e *entry) bool {
	return !g.stopping && g.router.net.Now() < min(max(e.arrived, g.workedAt)+answerTimeout+slowCommits*g.status.Slowness, e.arrived+patience)
}

// Tick implements port.Frontend.
func (g *Gateway) Tick(_ time.Duration, status port.Status) {
	g.announce(status)
	g.insist(status)
	g.status = status
	if g.answered != g.counted {
		g.counted = g.answered
		g.workedAt = g.router.net.Now()
	}
	leader := -1
	if !g.router.NoLeader {
		leader = g.router.codec.index(status.Leader, g.router.cluster.Replicas)
	}
	g.vouchFor(leader)
	g.aim(leader)
	if g.router.net.Now() > g.router.widenAt {
		g.router.window = wideWindow
	}
	g.watchSilence()
	g.door.tick()
	if r := g.router; r.net.Now() >= r.tickedAt+hostTick {
		r.tick()
	}
	g.router.Clients.Shed(g.router.net.Now())
}

// announce tells the other hosts if the node leads. In a design without terms, the latest node to take the lead counts as the leader.
func (g *Gateway) announce(status port.Status) {
	r := g.router
	if status.Role != port.Leader {
		return
	} else if !r.NoTerm {
		r.hints.Announce(g.node.Group, g.node.Index, status.Term)
	} else if g.status.Role != port.Leader {
		_, term := r.hints.Leader(g.node.Group)
		r.hints.Announce(g.node.Group, g.node.Index, term+1)
	}
}

// overruleAfter is longer than a deposed leader usually goes on believing that it serves.
const overruleAfter = 2 * time.Second

// insist overrules a hint of a higher term if the node goes on serving in spite of it. That term is then of a history
// that was given up. Should the node be deposed after all, the true leader's next tick takes the hint back.
func (g *Gateway) insist(status port.Status) {
	r := g.router
	_, term := r.hints.Leader(g.node.Group)
	switch {
	case r.NoTerm || status.Role != port.Leader || !status.Serving || term <= status.Term:
		g.overruleAt = 0
	case g.overruleAt == 0:
		g.overruleAt = r.net.Now() + overruleAfter
	case r.net.Now() >= g.overruleAt:
		g.overruleAt = 0
		r.hints.Overrule(g.node.Group, g.node.Index, status.Term)
	}
}

// vouchFor announces the leader that the node follows, given its index or -1, if the hints go on lacking its term.
// That leader's host may be of a release that knows no editions, and is then not heard once a hint has been overruled.
func (g *Gateway) vouchFor(leader int) {
	r := g.router
	_, term := r.hints.Leader(g.node.Group)
	switch {
	case r.NoTerm || leader < 0 || leader == g.node.Index || term >= g.status.Term:
		g.vouchAt = 0
	case g.vouchAt == 0:
		g.vouchAt = r.net.Now() + overruleAfter
	case r.net.Now() >= g.vouchAt:
		r.hints.Announce(g.node.Group, leader, g.status.Term)
	}
}

// aim decides where the group's clients go, given the index of the leader that the node names, or -1.
func (g *Gateway) aim(leader int) {
	self, replicas, now := g.node.Index, g.router.cluster.Replicas, g.router.net.Now()
	hinted, term := g.router.hints.Leader(g.node.Group)
	if g.status.Role == port.Leader {
		leader = self
	}
	newer := term > g.status.Term && !g.router.NoTerm
	onlyNews := leader < 0 && term >= g.status.Term && g.router.NoLeader
	if (newer || onlyNews) && hinted != self && leader != self {
		leader = hinted
	}
	if leader >= 0 && leader != self {
		g.followed = leader
	}
	if leader >= 0 && (leader != self || g.status.Serving) || g.status.Role == "" {
		g.unsure = false
		if leader >= 0 {
			g.target = leader
		}
		return
	}
	if !g.unsure {
		g.unsure = true
		g.lostAt = now
	}
	// While an election may be running, this node is a good place to wait. Later it
	// may be the one that is cut off, so it names each of the others in turn.
	g.target = self
	if waited := now - g.lostAt; waited >= electionHold {
		g.target = g.guess(hinted + int(waited/electionHold-1)%replicas)
	}
}

// guess is the first node from index i on that is not this one.
func (g *Gateway) guess(i int) int {
	replicas := g.router.cluster.Replicas
	if i%replicas == g.node.Index {
		i++
	}
	return i % replicas
}

// Shutdown implements port.Frontend.
func (g *Gateway) Shutdown() {
	if d := g.router.hostDoor; d != nil && len(d.conns) > 0 {
		g.router.standIn() // the last redirects may need its address
	}
	if g.stopping {
		return
	}
	g.stopping = true
	for _, request := range g.requests {
		if e := g.lanes[request.Conn].waiting(request.Seq); e != nil {
			e.leaveNode(refused)
		}
	}
	g.requests = nil
	r := g.router
	isLast := r.running() == nil
	if isLast {
		for _, y := range inOrder(r.relays) {
			y.close(respio.ErrInterrupted)
		}
	}
	g.door.close()
	if r.hostDoor != nil && isLast {
		r.hostDoor.close()
	} else if r.hostDoor != nil {
		r.hostDoor.leave(g)
	}
}
