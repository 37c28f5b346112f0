package quota

import (
	"cmp"
	"container/list"
	"slices"
	"time"
)

const (
	// MaxClients bounds a host's admitted connections, however many descriptors it has.
	MaxClients = 20_000
	// Small is the backlog of a connection that does not count.
	Small = 64 << 10
	// smallPartial is the same for a part of a request, which thousands of connections can each leave at no cost.
	smallPartial = 8 << 10

	defaultBuffers = 256 << 20
	// maxOverdrafts connections at a time may read a large request though the buffers are full, so that some are completed.
	maxOverdrafts = 16
	// A client with a backlog loses its connection if it moves no byte for patience,
	// for crowdedPatience while the buffers are crowded, or for shortPatience once partial requests are about
	// to fill theirs, which would hold up those of other clients.
	patience        = 20 * time.Second
	crowdedPatience = time.Second
	shortPatience   = 50 * time.Millisecond
	recountEvery    = 20 * time.Millisecond
)

// Client is a connection, as its front end presents it.
type Client interface {
	// Backlog is what the host holds for it now.
	Backlog() Backlog
	// Undelivered is the bytes of its replies that its client has not acknowledged, with those that the kernel holds.
	Undelivered() int
	// TurnAway says that there are too many connections, and closes this one.
	TurnAway()
	// Drop closes the connection, and forgets its backlog at once.
	Drop()
}

// Backlog is the bytes that a host holds for one connection.
type Backlog struct {
	Unread  int // of replies
	Partial int // of requests that have not been passed on
	// Excused says that it is the host which holds the connection up, and not its client.
	Excused bool
}

func (b Backlog) size() int { return b.Unread + b.Partial }

// Counts reports whether the backlog is large enough to count against the host.
func (b Backlog) Counts() bool { return b.size() > Small || b.Partial > smallPartial }

// Clients is the connections to all of a host's ports. It belongs to the thread that serves them.
//
// A connection is a newcomer until it has logged in and sent a request, and is then admitted or turned away.
// Some seats are always left for newcomers, and the oldest newcomer makes room for the next. So connections
// that say nothing keep nobody out, and a client that finds the host full is told so, also through TLS.
type Clients struct {
	// Buffers bounds the bytes of all unread replies, and separately those of all partial requests.
	Buffers int

	peers, listeners int
	admitted         int
	overdrafts       int
	newcomers        list.List // of *Seat, oldest first
	holders          []*Seat   // all that have a backlog, and some that have lately had one
	total            Backlog
	recountAt        time.Duration
}

// NewClients makes the clients' share of a host that has this many peers and listening sockets.
func NewClients(peers, listeners int) *Clients {
	return &Clients{Buffers: defaultBuffers, peers: peers, listeners: listeners}
}

// Seat is one connection's part of its host's Clients.
type Seat struct {
	all         *Clients
	client      Client
	newcomer    *list.Element // nil once it is admitted or has left
	backlog     Backlog       // zero if it is small
	moved       time.Duration // when the backlog last changed
	undelivered int           // at the last look since then, or 0
	overdraws   bool
	isHolder    bool
	left        bool
}

// limits gives how many connections may be admitted, and how many may be open.
func (c *Clients) limits() (admitted, open int) {
	open = max(forClients(c.peers, c.listeners), 2)
	admitted = min(open-(open+7)/8, MaxClients)
	return admitted, min(open, MaxClients+MaxClients/8)
}

// Arrive seats a new connection. The oldest newcomer may be turned away for it.
func (c *Clients) Arrive(client Client) *Seat {
	if _, open := c.limits(); c.admitted+c.newcomers.Len() >= open && c.newcomers.Len() > 0 {
		oldest := c.newcomers.Front().Value.(*Seat)
		oldest.Leave()
		oldest.client.TurnAway()
	}
	s := &Seat{all: c, client: client}
	s.newcomer = c.newcomers.PushBack(s)
	return s
}

// Admit is called before each request of a client that has logged in. If it returns false, the client has been turned away.
func (s *Seat) Admit() bool { return s.newcomer == nil || s.admitNewcomer() }

func (s *Seat) admitNewcomer() bool {
	c := s.all
	if limit, _ := c.limits(); c.admitted >= limit {
		s.Leave()
		s.client.TurnAway()
		return false
	}
	c.newcomers.Remove(s.newcomer)
	s.newcomer = nil
	c.admitted++
	return true
}

// Leave gives up the seat of a connection that has closed. It may be called again.
func (s *Seat) Leave() {
	if s.left {
		return
	}
	s.Hold(Backlog{}, 0)
	s.Repay()
	s.left = true
	if s.newcomer == nil {
		s.all.admitted--
		return
	}
	s.all.newcomers.Remove(s.newcomer)
	s.newcomer = nil
}

// Hold notes the connection's backlog, after it has grown. Shed finds out when it has shrunk.
func (s *Seat) Hold(b Backlog, now time.Duration) {
	if s.left {
		return
	}
	if !b.Counts() {
		b = Backlog{}
	}
	if b != s.backlog || b.Excused {
		s.moved = now
		s.undelivered = 0
	}
	c := s.all
	c.total.Unread += b.Unread - s.backlog.Unread
	c.total.Partial += b.Partial - s.backlog.Partial
	s.backlog = b
	if !s.isHolder && b.size() > 0 {
		s.isHolder = true
		c.holders = append(c.holders, s)
	}
}

// watchDelivery counts what the client takes from the kernel, which asks for more of the backlog only in large steps.
func (s *Seat) watchDelivery(now time.Duration) {
	if s.backlog.Unread == 0 || now < s.moved+crowdedPatience/4 {
		return
	}
	left := s.client.Undelivered()
	if left < s.undelivered {
		s.moved = now
	}
	s.undelivered = left
}

// MayBeLarge reports whether the connection may go on with a request that is larger than Small.
func (s *Seat) MayBeLarge() bool {
	return s.overdraws || s.all.total.Partial-s.backlog.Partial <= s.all.Buffers
}

// Overdraw is MayBeLarge for a connection that would otherwise wait. If it gets one of the few overdrafts, it keeps that until Repay.
func (s *Seat) Overdraw() bool {
	if !s.MayBeLarge() && !s.left && s.all.overdrafts < maxOverdrafts {
		s.overdraws = true
		s.all.overdrafts++
	}
	return s.MayBeLarge()
}

// Repay ends the connection's overdraft, if it has one.
func (s *Seat) Repay() {
	if s.overdraws {
		s.overdraws = false
		s.all.overdrafts--
	}
}

// Full reports whether partial requests fill their buffers.
func (c *Clients) Full() bool { return c.total.Partial > c.Buffers }

// Buffered is the size of all backlogs that are not small.
func (c *Clients) Buffered() int { return c.total.size() }

// Crowded reports whether a connection should have to take its large replies before it asks for more.
func (c *Clients) Crowded() bool { return c.total.size() > c.Buffers/2 }

func (c *Clients) overfull() bool { return c.total.Unread > c.Buffers }

// Shed drops the connections whose clients have stalled, and as many more as it takes
// to keep within Buffers. Front ends call it after each reply, and at each tick.
func (c *Clients) Shed(now time.Duration) {
	if len(c.holders) > 0 && (now >= c.recountAt || c.overfull()) {
		c.shed(now)
	}
}

func (c *Clients) shed(now time.Duration) {
	late := now - c.recountAt
	c.recountAt = now + recountEvery
	for _, s := range c.holders {
		if late > crowdedPatience/2 {
			s.moved = min(s.moved+late, now) // it was the host that stood still
		}
		if !s.left {
			s.Hold(s.client.Backlog(), now)
			s.watchDelivery(now)
		}
	}
	c.holders = slices.DeleteFunc(c.holders, func(s *Seat) bool {
		s.isHolder = s.backlog.size() > 0
		return !s.isHolder
	})
	if c.Crowded() {
		// The first to go is the one that has held the most for the longest.
		cost := func(s *Seat) float64 { return float64(s.backlog.size()) * float64(now-s.moved+recountEvery) }
		slices.SortStableFunc(c.holders, func(a, b *Seat) int { return cmp.Compare(cost(b), cost(a)) })
	}
	for _, s := range c.holders {
		stalled := now - s.moved
		isInTheWay := s.backlog.Unread > Small && c.overfull() ||
			s.backlog.Partial > 0 && stalled > shortPatience && c.total.Partial > c.Buffers/4*3
		if stalled > patience || stalled > crowdedPatience && c.Crowded() || isInTheWay {
			s.Leave()
			s.client.Drop()
		}
	}
}
