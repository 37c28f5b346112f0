// Package redis speaks the Redis Cluster protocol for a design. It parses
// the declared commands into a port's requests, routes by hash slot, and puts the
// replies back in order. What a command does, and whether a node may do it, is the
// design's business.
//
// A host has one Router, and a Gateway for each of its nodes. All of them
// belong to the thread that polls their Net.
package redis

import (
	"slices"
	"time"

	"instep/runtime/deploy"
	"instep/runtime/hints"
	"instep/runtime/netio"
	"instep/runtime/port"
	"instep/runtime/quota"
)

const (
	// electionHold is how long after losing its leader a node waits for the next, before it redirects to a guess.
	electionHold = 800 * time.Millisecond
	// guessHold is the least delay of a redirect to a guess: clients follow one without a pause.
	guessHold = 100 * time.Millisecond
	// answerTimeout is inside the shortest timeout after which a stock client resends, which is 2 s.
	answerTimeout = 1500 * time.Millisecond
	// barredIdle is the silence after which a barred connection can be closed without meeting a request.
	barredIdle = 500 * time.Millisecond
	// probeEvery is how often a request goes to a node that has stopped answering.
	probeEvery = 2 * time.Second
	// patience is the time that a client has to log in, or to read its last replies, and that a slow node has to answer.
	patience = 30 * time.Second

	maxPending = 32 << 20 // bytes of requests that one node owes answers to, with their expected replies
	perRequest = 128      // what a request counts for beyond its body
	largeUnit  = 8 << 10
	chunkSize  = 32 << 10
)

// Router is what the gateways of one host share.
type Router struct {
	// Port says which of each node's ports for clients this is. Set it before Open.
	Port int
	// Clients is the host's budget for connections and their buffers. To share one with other ports, set it before Open.
	Clients *quota.Clients
	// NoLeader and NoTerm say that the nodes' status lacks that part. Hints then stand in for it.
	NoLeader, NoTerm bool

	net      netio.Net
	cluster  *deploy.Cluster
	hints    *hints.Table
	codec    *Codec
	gateways []*Gateway // by group
	members  []*member  // by node
	stats    port.Stats
	// large is, for each slot, about the largest value that has passed lately, in units of
	// largeUnit. A burst of requests for large values is then paced before the first reply.
	large      [deploy.Slots]uint8
	largeSlots int // that are not 0 there; without any, it is not worth its cache misses

	// Space that connections use in turn.
	args    [][]byte
	request request
	out     encoder
	// Bodies are cut from these. A store keeps writes for long, so they do not share a chunk with reads.
	reads, writes []byte
}

// NewRouter makes a host's router. Its gateways announce their leaders in table, and route by it.
func NewRouter(net netio.Net, c *deploy.Cluster, table *hints.Table, codec *Codec) *Router {
	return &Router{Clients: quota.NewClients(0, 0), net: net, cluster: c, hints: table, codec: codec,
		gateways: make([]*Gateway, c.Groups), members: make([]*member, len(c.Nodes))}
}

// Reconfigure takes the nodes' addresses from a newer cluster file.
func (r *Router) Reconfigure(c *deploy.Cluster) {
	r.cluster = c
	clear(r.members)
}

// Stats is the counts so far.
func (r *Router) Stats() port.Stats {
	stats := r.stats
	stats.Buffered = r.Clients.Buffered()
	for _, g := range r.gateways {
		if g != nil {
			stats.Owed += g.owed
		}
	}
	return stats
}

// Open listens on a node's client address.
func (r *Router) Open(n deploy.Node) (port.Frontend, error) {
	g := &Gateway{router: r, node: n, conns: map[int64]*conn{}, target: n.Index, replySize: firstReplySize}
	var err error
	if g.listener, err = r.net.Listen(n.ClientAddr(r.Port), g.accept); err != nil {
		return nil, err
	}
	r.gateways[n.Group] = g
	return g, nil
}

// saw notes the size of a request or a reply. Small ones wear down the memory of a large one.
func (r *Router) saw(slot uint16, size int) {
	if size < largeUnit && r.largeSlots == 0 {
		return
	}
	was, now := int(r.large[slot]), min(size, MaxValue)/largeUnit
	now = max(now, was-1)
	r.large[slot], r.largeSlots = uint8(now), r.largeSlots+min(now, 1)-min(was, 1)
}

// encoder is the shared encoder, emptied.
func (r *Router) encoder(resp3 bool) *encoder {
	if cap(r.out.b) > 2*MaxValue {
		r.out.b = nil
	}
	r.out.b, r.out.resp3 = r.out.b[:0], resp3
	return &r.out
}

// Gateway is one node's port for Redis clients.
type Gateway struct {
	router   *Router
	node     deploy.Node
	listener netio.Listener
	conns    map[int64]*conn
	last     *conn // the one that was last replied to
	nextID   int64
	watched  []*conn // all that are not idle
	paused   []*conn
	line     line

	requests, requestsTaken []port.Request
	closed, closedTaken     []int64

	pending   int // bytes of requests that are owed an answer
	abandoned backlog
	probed    time.Duration
	answered  int64
	counted   int64         // answered, at the last tick
	workedAt  time.Duration // the last tick at which that had grown
	owed      int           // requests that have no reply yet
	replySize int           // the mean of recent replies

	status   port.Status
	target   int           // the index of the node to which the group's clients are sent
	unsure   bool          // target is not known to lead
	lostAt   time.Duration // since when
	stopping bool
}

// backlog is the requests that the node may still hold, though no client waits
// for them. An answer that comes in time shows that the node has caught up.
type backlog struct{ count, bytes int }

func (b *backlog) add(count, bytes int) { b.count, b.bytes = b.count+count, b.bytes+bytes }

var _ port.Frontend = (*Gateway)(nil)

func (g *Gateway) leads() bool { return g.target == g.node.Index }

// full reports whether the node has as much to answer as it may.
func (g *Gateway) full() bool { return g.pending+g.owed*g.replySize >= maxPending }

func (g *Gateway) accept(stream netio.Conn) netio.Handler {
	r := g.router
	g.nextID++
	c := &conn{g: g, stream: stream, id: g.nextID, first: 1, known: r.cluster.Password == "", replySize: firstReplySize, active: r.net.Now()}
	g.conns[c.id] = c
	c.seat = r.Clients.Arrive(c)
	r.stats.Connections++
	if !c.known {
		c.watch()
	}
	return c
}

// Requests implements port.Frontend.
func (g *Gateway) Requests() (requests []port.Request, closed []int64) {
	if len(g.paused) > 0 && !g.full() {
		g.paused = slices.DeleteFunc(g.paused, (*conn).resume)
	}
	if len(g.line.conns) > 0 {
		g.line.advance()
	}
	if len(g.requests)+len(g.closed) == 0 {
		return nil, nil
	}
	clear(g.requestsTaken)
	g.requests, g.requestsTaken = g.requestsTaken[:0], g.requests
	g.closed, g.closedTaken = g.closedTaken[:0], g.closed
	return g.requestsTaken, g.closedTaken
}

// holds reports whether the redirect of a request that arrived at a time should still wait for a leader.
func (g *Gateway) holds(arrived time.Duration) bool {
	return !g.stopping && g.router.net.Now() < max(arrived+guessHold, min(arrived, g.lostAt)+electionHold)
}

// givesUp is when a request that arrived at a time gets an error. A node that goes on answering others is only slow, and has longer.
func (g *Gateway) givesUp(arrived time.Duration) time.Duration {
	return min(max(arrived, g.workedAt)+answerTimeout, arrived+patience)
}

// Reply implements port.Frontend.
func (g *Gateway) Reply(conn, seq int64, body []byte) {
	if g.last == nil || g.last.id != conn {
		g.last = g.conns[conn]
	}
	if c := g.last; c != nil && c.awaits(seq) {
		g.abandoned = backlog{}
		c.reply(seq, body)
		g.router.Clients.Shed(g.router.net.Now())
	} else if g.abandoned.count > 0 {
		g.abandoned.add(-1, -g.abandoned.bytes/g.abandoned.count)
	}
}

// Tick implements port.Frontend.
func (g *Gateway) Tick(_ time.Duration, status port.Status) {
	g.announce(status)
	g.status = status
	if g.answered != g.counted {
		g.counted = g.answered
		g.workedAt = g.router.net.Now()
	}
	leader := -1
	if !g.router.NoLeader {
		leader = g.router.codec.index(status.Leader, g.router.cluster.Replicas)
	}
	g.aim(leader)
	g.watched = slices.DeleteFunc(g.watched, (*conn).tick)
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
	if leader >= 0 && (leader != self || g.status.Serving) || g.status.Role == "" {
		g.unsure = false
		if leader >= 0 {
			g.target = leader
		}
		return
	}
	if !g.unsure {
		g.unsure, g.lostAt = true, now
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
	if g.stopping {
		return
	}
	g.stopping = true
	g.listener.Close()
	for _, request := range g.requests {
		if c := g.conns[request.Conn]; c != nil && c.awaits(request.Seq) {
			c.entry(request.Seq).state = refused
		}
	}
	g.requests = nil
	for _, c := range g.conns {
		c.release()
		c.close()
	}
}
