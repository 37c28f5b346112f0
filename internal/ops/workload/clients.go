package workload

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
)

// backOff is how long a client waits after a failure, or when it has nothing to send.
const backOff = 5 * time.Millisecond

// doubtsOfClient paces Options.Sparing.
const doubtsOfClient = 16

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
	// Deadline, if not 0, replaces Timeout after Finish, for a request that a later one has overtaken.
	Deadline time.Duration
	// Haste, if not 0, is the timeout of one client in four. Their writes reach a new leader at once.
	Haste time.Duration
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
	// Bulk is the bytes that may at first be spent on values of the design's sizes, over all groups.
	Bulk int64
	// Sparing is for a history that is judged as a whole, whose search grows with its unknown outcomes. After each
	// doubtsOfClient of those in a group, one more of its clients retires, and after the first nobody pipelines.
	Sparing bool
	// Pairs makes the first group's clients send each write after each write, as the run ends. All clients then send sequels too.
	Pairs bool
	// Lengths makes them send each write twice in a row then, with a short and a long text.
	Lengths bool
	// Owned says that the cluster has no data of others, so that commands may write to whole groups.
	Owned bool
	// Prefix begins the names that the clients make up.
	Prefix string
	// Leader gives the index of the node that leads a group, or -1.
	Leader func(group int) int
	// TimeOfDay, if set, dates each attempt.
	TimeOfDay func() time.Time
	// Done is told of each attempt when it has ended.
	Done func(Attempt)
}

// Clients is all the clients of a cluster. They belong to the thread that polls their Net.
type Clients struct {
	Options
	// Err is set if a node has sent bytes that are no reply.
	Err error
	// Surplus has the replies that are in no attempt.
	Surplus Surpluses

	net      netio.Net
	clients  []*client
	conns    int // so far
	stopped  bool
	closing  *closing                  // nil until Finish
	answers  map[string]int            // by command
	results  map[string]int            // those that are no errors
	answered int                       // in all
	heard    map[reader]time.Duration  // when the last request that got an answer was sent
	served   map[service]time.Duration // the same
}

// client uses one port of one group.
type client struct {
	*Clients
	source *source
	menu   menu
	id     int
	port   int
	node   deploy.Node // to which it is connected, or will be next
	// A client that only reads is never held up by a write, so it stays with a leader that is cut off.
	readsOnly bool
	timeout   time.Duration
	again     *openAttempt // that it will send next: once more, or as a sequel

	session *session      // nil without a connection
	planned time.Duration // when a steady client with pauses should send next
	due     time.Duration // of its next requests or, if it waits for replies, of giving up
}

// NewClients makes clients, which do nothing until the first Tick.
func NewClients(net netio.Net, d *Description, o Options) (*Clients, error) {
	all := &Clients{Options: o, net: net, Surplus: Surpluses{}, heard: map[reader]time.Duration{}, served: map[service]time.Duration{},
		answers: map[string]int{}, results: map[string]int{}}
	sources := make([]*source, o.Cluster.Groups)
	for group := range sources {
		source := &source{Description: d, Options: &all.Options, rand: o.Rand, group: group, peers: sources,
			allowance: o.Bulk / int64(o.Cluster.Groups), handles: map[string]handle{}}
		sources[group] = source
		for port := range d.Ports {
			menu, err := newMenu(d.Ports[port].Declared.Commands, o.Owned)
			if err != nil {
				return nil, err
			}
			if p := &d.Ports[port]; !p.IsServed() || p.TakesCommands() && menu.all == nil {
				continue
			}
			for nth := range o.Count {
				c := &client{Clients: all, source: source, menu: menu, id: len(all.clients), port: port,
					planned: net.Now(), timeout: o.Timeout}
				c.readsOnly = nth%4 == 3 && !o.Steady && menu.reads != nil
				if nth%4 == 1 && o.Haste > 0 {
					c.timeout = o.Haste
				}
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
			c.expire()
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
	return !c.readsOnly && (c.Rand.IntN(40) == 0 || astray && c.Rand.IntN(6) == 0)
}

func (c *client) send() {
	// greetings is how many greetings may go unanswered within one timeout.
	const greetings = 5
	if nth := c.id % c.Count; c.Sparing && nth > 0 && nth >= c.Count-c.source.doubts/doubtsOfClient {
		c.due = c.net.Now() + c.Timeout
		return
	} else if c.session != nil && c.strays() {
		c.leave(Unknown, "")
	}
	if c.session == nil {
		c.connect()
		if c.waits() {
			c.due = c.net.Now() + c.Timeout
			if !c.Steady {
				c.due = c.net.Now() + c.Timeout/greetings
			}
			return
		}
	}
	attempts := c.next()
	c.due = c.net.Now() + c.timeout
	if attempts == nil {
		c.due = c.net.Now() + backOff
	}
	for _, a := range attempts {
		a.Client = c.id
		a.Port = c.port
		a.Node, a.Group = c.node.ID, c.node.Group
		a.Call = c.net.Now()
		if c.TimeOfDay != nil {
			a.Sent = c.TimeOfDay().UnixMilli()
		}
		if c.keepsPace() {
			a.Call = min(a.Call, c.planned)
		}
		c.source.sent(a.tag, &a.Attempt)
		c.session.send(a)
	}
	c.planned += c.pause()
}

func (c *client) keepsNodeBusy() bool { return c.readsOnly && c.AwaitOverdue() }

func (c *client) keepsPace() bool { return c.Steady && c.Pause > 0 }

func (c *client) pause() time.Duration { return time.Duration(c.Rand.ExpFloat64() * float64(c.Pause)) }

// next gives the requests that the client sends at once.
func (c *client) next() (attempts []openAttempt) {
	if c.keepsNodeBusy() || c.closing != nil && !c.closing.isShort(c) && c.closing.awaitsSign(c) {
		c.source.begin(true)
		return []openAttempt{c.draw()}
	} else if c.closing != nil && !c.closing.isShort(c) {
		return c.closing.lookups(c)
	}
	if c.closing != nil && !c.readsOnly && c.closing.sendsPairs(c) {
		return c.closing.pairs[c.reader()].next(c)
	} else if c.closing != nil && !c.closing.takeTry(c) {
		return nil
	}
	if again := c.again; again != nil {
		c.again = nil
		return []openAttempt{*again}
	}
	count := c.Pipeline
	if c.Sparing && c.source.doubts >= doubtsOfClient {
		count = 1
	} else if !c.Steady && count > 1 {
		count = 1 + c.Rand.IntN(c.Pipeline)
	}
	for i := range count {
		if i == 0 || c.Steady {
			c.source.begin(c.closing != nil)
		}
		attempts = append(attempts, c.draw())
	}
	return attempts
}

// draw makes a request on the source's tag.
func (c *client) draw() openAttempt {
	s := c.source
	s.isSized = false
	port := &s.Ports[c.port]
	forms := c.menu.all
	switch {
	case len(port.Examples) > 0 && !c.readsOnly && c.Rand.IntN(2) == 0:
		var words []string
		for _, word := range pick(c.Rand, port.Examples) {
			words = append(words, strings.ReplaceAll(word, NameMark, s.tag.name))
		}
		return c.attempt(words)
	case forms == nil:
		return c.attempt([]string{s.value(port.Read, "body", 0)})
	case c.Steady && c.menu.writes != nil && (c.menu.reads == nil || c.Rand.Float64() < c.Writes):
		forms = c.menu.writes
	case c.readsOnly || c.Steady && c.menu.reads != nil:
		forms = c.menu.reads
	case s.tag.theme%2 == 1 && c.menu.writes != nil:
		forms = c.menu.writes
	}
	f := s.themed(forms)
	words := s.command(c.menu, f)
	if name := f.declared.Syntax; 2*c.results[name] < c.answers[name] {
		s.useHandles(f, words)
		s.useIssued(f, words)
	}
	return c.attempt(words)
}

// attempt says what a request on the source's tag is.
func (c *client) attempt(request []string) openAttempt {
	a := openAttempt{Attempt: Attempt{Request: request}, tag: c.source.tag}
	if c.menu.all == nil && !c.Steady {
		a.Command = c.source.commandOf(c.port, request[0])
	} else if f := c.menu.formOf(request); f != nil {
		a.Command = f.declared.Syntax
		a.Reads = f.declared.Reads
		a.form = f
	}
	return a
}

// end reports an attempt. A command that may carry an id is often sent again.
func (c *client) end(a openAttempt, outcome Outcome, reply string) {
	a.Outcome = outcome
	a.Reply = reply
	a.Return = c.net.Now()
	c.source.ended(a.tag, &a.Attempt)
	if outcome == Answered {
		c.answers[a.Command]++
		c.answered++
		c.heard[c.reader()] = max(c.heard[c.reader()], a.Call)
		c.served[a.service()] = max(c.served[a.service()], a.Call)
		if !strings.HasPrefix(reply, "-") {
			c.results[a.Command]++
			if a.form != nil && !c.Steady {
				c.source.keepHandles(a.form, a.Request)
				c.source.keepIssued(a.form, reply)
				if c.Pairs && c.closing != nil {
					c.followUp(a)
				}
			}
		}
	}
	if a.lookup != "" {
		c.closing.lookedUp(c, a)
	} else if a.pair != nil {
		c.closing.pairs[c.reader()].ended(a.pair, outcome)
	} else if !c.Steady && a.tag.hasRoom() &&
		(a.form != nil && a.form.hasID() && (outcome == Unknown || c.Rand.IntN(3) == 0) || c.Rand.IntN(32) == 0) {
		c.again = &a
	}
	c.Done(a.Attempt)
}

// rest schedules the next requests.
func (c *client) rest(atLeast time.Duration) {
	c.due = c.net.Now() + atLeast
	if c.keepsPace() {
		c.due = max(c.due, c.planned)
	} else if c.closing == nil || c.keepsNodeBusy() {
		c.due += c.pause()
	}
}

// leave closes the connection, ends its open attempts with this outcome, and picks another node.
func (c *client) leave(outcome Outcome, why string) {
	s := c.session
	if s == nil {
		return
	}
	c.session = nil
	s.conn.Close()
	for _, open := range s.open {
		c.end(open, outcome, why)
	}
	s.open = nil
	c.node = c.anyNode()
	c.rest(backOff)
}
