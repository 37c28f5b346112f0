package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
)

// Options says how clients behave.
type Options struct {
	Cluster *deploy.Cluster
	Rand    *rand.Rand
	// Count is the number of clients of each port of each group.
	Count int
	// Pause is the mean time from a client's last reply to its next requests.
	Pause time.Duration
	// Timeout is the silence after which a client gives up, and tries another node.
	Timeout time.Duration
	// Pipeline is the most requests that a client sends at once.
	Pipeline int
	// Steady clients always send that many, and stay with the leader. Others also try other nodes.
	// A steady client's pauses count from when its last requests were due, and so do their latencies.
	Steady bool
	// Writes is a steady client's share of commands that write, if some are declared as reads.
	Writes float64
	// Keys, if not 0, is about how many names requests are spread over. Otherwise they meet on a few.
	Keys int
	// Extremes mixes in values such as the largest integer and the empty string.
	Extremes bool
	// Prefix begins the names that the clients make up.
	Prefix string
	// Leader gives the index of the node that leads a group, or -1.
	Leader func(group int) int
	// Done is told of each attempt when it has ended.
	Done func(Attempt)
}

// Clients is all the clients of a cluster. They belong to the thread that polls their Net.
type Clients struct {
	Options
	// Err is set if a node has sent bytes that are no reply.
	Err error

	net     netio.Net
	clients []*client
	stopped bool
}

// client uses one port of one group.
type client struct {
	*Clients
	source *source
	menu   menu
	id     int
	port   int
	node   deploy.Node // to which it is connected, or will be next

	session *session      // nil without a connection
	planned time.Duration // when a steady client with pauses should send next
	due     time.Duration // of its next requests or, if it waits for replies, of giving up
}

// NewClients makes clients, which do nothing until the first Tick.
func NewClients(net netio.Net, d *Description, o Options) (*Clients, error) {
	all := &Clients{Options: o, net: net}
	for group := range o.Cluster.Groups {
		source := &source{Description: d, rand: o.Rand, cluster: o.Cluster, group: group, prefix: o.Prefix, extremes: o.Extremes, keys: (o.Keys + o.Cluster.Groups - 1) / o.Cluster.Groups}
		for port := range d.Ports {
			menu, err := newMenu(d.Ports[port].Declared.Commands)
			if err != nil {
				return nil, err
			}
			if p := &d.Ports[port]; p.Read == nil || len(p.Nodes) == 0 || p.TakesCommands() && menu.all == nil {
				continue // no step takes a request
			}
			for range o.Count {
				c := &client{Clients: all, source: source, menu: menu, id: len(all.clients), port: port, planned: net.Now()}
				c.node = c.anyNode()
				all.clients = append(all.clients, c)
			}
		}
	}
	return all, nil
}

// Tick does what is due, and gives the time by which it must next be called. Call it after each Poll, and before the Flush.
func (all *Clients) Tick() (next time.Duration) {
	now := all.net.Now()
	next = now + all.Timeout
	for _, c := range all.clients {
		if c.due <= now && c.waits() {
			c.leave(Unknown, "no reply in time")
		} else if c.due <= now && !all.stopped {
			c.send()
		}
		if c.due > now || !all.stopped {
			next = min(next, c.due)
		}
	}
	return next
}

// Stop ends the sending. Attempts that are under way go on.
func (all *Clients) Stop() { all.stopped = true }

// Idle reports whether no attempt is under way.
func (all *Clients) Idle() bool { return !slices.ContainsFunc(all.clients, (*client).waits) }

// Close ends the connections. Attempts that are under way end with an unknown outcome.
func (all *Clients) Close() {
	for _, c := range all.clients {
		c.leave(Unknown, "the run ended")
	}
}

func (c *client) waits() bool { return c.session != nil && c.session.waits() }

// anyNode is usually the leader, if there is one.
func (c *client) anyNode() deploy.Node {
	serving := c.source.Ports[c.port].Nodes
	index := c.Leader(c.source.group)
	if !slices.Contains(serving, index) || !c.Steady && c.Rand.IntN(3) == 0 {
		index = pick(c.Rand, serving)
	}
	return c.Cluster.Group(c.source.group)[index]
}

// strays reports whether the client should change to another node before it sends.
func (c *client) strays() bool {
	leader := c.Leader(c.source.group)
	astray := leader >= 0 && leader != c.node.Index
	if c.Steady {
		return astray && !c.source.Ports[c.port].TakesCommands()
	}
	return c.Rand.IntN(40) == 0 || astray && c.Rand.IntN(6) == 0
}

func (c *client) send() {
	if c.session != nil && c.strays() {
		c.leave(Unknown, "")
	}
	c.due = c.net.Now() + c.Timeout
	if c.session == nil {
		c.connect()
		if c.waits() {
			return
		}
	}
	count := c.Pipeline
	if !c.Steady {
		count = max(1, c.Rand.IntN(3*c.Pipeline)+1-2*c.Pipeline)
	}
	for range count {
		a := Attempt{Client: c.id, Port: c.port, Node: c.node.ID, Call: c.net.Now()}
		if c.keepsPace() {
			a.Call = min(a.Call, c.planned)
		}
		c.draw(&a)
		c.session.send(a)
	}
	c.planned += c.pause()
}

func (c *client) keepsPace() bool { return c.Steady && c.Pause > 0 }

func (c *client) pause() time.Duration { return time.Duration(c.Rand.ExpFloat64() * float64(c.Pause)) }

// draw gives an attempt its request.
func (c *client) draw(a *Attempt) {
	c.source.begin()
	forms := c.menu.all
	if len(forms) == 0 {
		a.Request = []string{c.source.value(c.source.Ports[c.port].Read, "body", 0)}
		return
	}
	if c.Steady && len(c.menu.reads) > 0 && len(c.menu.writes) > 0 {
		forms = c.menu.reads
		if c.Rand.Float64() < c.Writes {
			forms = c.menu.writes
		}
	}
	form := pick(c.Rand, forms)
	a.Request = c.source.command(c.menu, form)
	a.Reads = slices.Contains(c.menu.reads, form)
}

// end reports an attempt.
func (c *client) end(a Attempt, outcome Outcome, reply string) {
	a.Outcome = outcome
	a.Reply = reply
	a.Return = c.net.Now()
	c.source.learn(&a)
	c.Done(a)
}

// rest schedules the next requests.
func (c *client) rest(atLeast time.Duration) {
	c.due = c.net.Now() + atLeast
	if c.keepsPace() {
		c.due = max(c.due, c.planned)
	} else {
		c.due += c.pause()
	}
}

// leave closes the connection, ends its open attempts with this outcome, and picks another node.
func (c *client) leave(outcome Outcome, why string) {
	const backOff = 5 * time.Millisecond
	s := c.session
	if s == nil {
		return
	}
	c.session = nil
	s.conn.Close()
	for _, open := range s.open {
		c.end(open.Attempt, outcome, why)
	}
	s.open = nil
	c.node = c.anyNode()
	c.rest(backOff)
}
