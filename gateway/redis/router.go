// Package redis speaks the Redis Cluster protocol for a design. It parses
// the declared commands into a port's requests, routes by hash slot, and puts the
// replies back in order. What a command does, and whether a node may do it, is the
// design's business.
//
// A host has one Router, and a Gateway for each of its nodes. All of them
// belong to the thread that polls their Net.
//
// A client connects to a door: a node's address, or the host's. The commands of a connection
// for one group form a lane, which that group's node sees as a connection. Replies leave in
// the order of the whole connection.
package redis

import (
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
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
	shrunk   []bool // see shrunkHosts
	hints    *hints.Table
	codec    *Codec
	gateways []*Gateway     // by group
	opened   int            // gateways
	hostDoor *door          // nil if the host has no address
	relays   map[int]*relay // by node
	lastConn int64
	tickedAt time.Duration
	askBook
	rushes
	members []*member // by node, and then by host
	maps    mapCache
	mapLine mapLine
	stats   port.Stats
	window  int // the work that each node may have
	widenAt time.Duration
	// lastStandIn is for the redirects of a host whose nodes have all stopped.
	lastStandIn *member
	// large is, for each slot, about the largest value that has passed lately, in units of
	// largeUnit. A burst of requests for large values is then paced before the first reply.
	large      [deploy.Slots]uint8
	largeSlots int // that are not 0 there; without any, it is not worth its cache misses

	// Space that connections use in turn.
	said      int // the work of the gateway's own replies, in this call of Received
	args      [][]byte
	shortArgs [maxShortArgs][]byte
	request   request
	out       respio.Encoder
	oneSize   [1]int32       // of a reply that comes alone
	lent      respio.Encoder // on a connection's queue
	// Bodies are cut from these. A store keeps writes for long, so they do not share a chunk with reads.
	reads, writes chunk
}

type chunk struct {
	bytes *[chunkSize]byte
	left  int // at its end
}

// NewRouter makes a host's router. Its gateways announce their leaders in table, and route by it.
func NewRouter(net netio.Net, c *deploy.Cluster, table *hints.Table, codec *Codec) *Router {
	return &Router{window: window, Clients: quota.NewClients(0, 0), net: net, cluster: c, shrunk: shrunkHosts(c), hints: table, codec: codec,
		relays:   map[int]*relay{},
		maps:     mapCache{encoded: map[mapForm][]byte{}, groups: make([]groupNews, c.Groups)},
		rushes:   rushes{readers: make([]int32, deploy.Slots), sized: map[int]sized{}},
		gateways: make([]*Gateway, c.Groups), members: make([]*member, len(c.Nodes)+len(c.Hosts))}
}

// Reconfigure takes the nodes' addresses from a newer cluster file.
func (r *Router) Reconfigure(c *deploy.Cluster) {
	r.cluster, r.shrunk = c, shrunkHosts(c)
	r.members = make([]*member, len(c.Nodes)+len(c.Hosts))
	clear(r.maps.encoded)
}

// Stats is the counts so far.
func (r *Router) Stats() port.Stats {
	stats := r.stats
	stats.Buffered = r.Clients.Buffered()
	return stats
}

// Open listens on a node's client address. For the host's first node, it also listens on the host's, if it has one.
func (r *Router) Open(n deploy.Node) (_ port.Frontend, err error) {
	g := &Gateway{router: r, node: n, ordinal: r.opened, lanes: map[int64]*lane{}, target: n.Index, replySize: firstReplySize}
	g.ready = new(bool)
	if g.door, err = r.openDoor(n.ClientAddr(r.Port), g); err != nil {
		return nil, err
	}
	r.gateways[n.Group] = g
	r.opened++
	if host := r.cluster.Hosts[n.Host]; r.hostDoor == nil && host.Client != "" {
		r.hostDoor, err = r.openDoor(host.ClientAddr(r.Port), nil)
	}
	return g, err
}

// tick serves what the host's nodes share.
func (r *Router) tick() {
	r.tickedAt = r.net.Now()
	if r.hostDoor != nil {
		r.hostDoor.tick()
	}
	for _, y := range inOrder(r.relays) {
		y.tick()
	}
}

// running is a gateway that has not stopped, or nil.
func (r *Router) running() *Gateway {
	for _, g := range r.gateways {
		if g != nil && !g.stopping {
			return g
		}
	}
	return nil
}

// encode gives the body of a request whose values have at most size bytes.
func (r *Router) encode(f *form, values declare.Values, size int) string {
	t := f.request
	most := t.Most(size, len(values))
	if most > chunkSize/4 {
		return view(t.Append(make([]byte, 0, most), values))
	}
	chunk := &r.reads
	if f.writes {
		chunk = &r.writes
	}
	if chunk.left < most {
		chunk.bytes = new([chunkSize]byte)
		chunk.left = chunkSize
	}
	body := t.Put(chunk.bytes[chunkSize-chunk.left:], values)
	chunk.left -= len(body)
	return view(body)
}

// sawLarge notes a request that has a large body or a large cost.
func (r *Router) sawLarge(e *entry, size, cost int) {
	if size >= largeUnit {
		r.saw(e.slot, size)
	}
	if cost >= costly {
		r.narrow(e.arrived)
	}
}

// saw notes the size of a request or a reply. Small ones wear down the memory of a large one.
func (r *Router) saw(slot uint16, size int) {
	if size < largeUnit && r.largeSlots == 0 {
		return
	}
	was := int(r.large[slot])
	now := min(size, MaxValue) / largeUnit
	now = max(now, was-1)
	r.large[slot], r.largeSlots = uint8(now), r.largeSlots+min(now, 1)-min(was, 1)
}

// encoder is the shared encoder, emptied.
func (r *Router) encoder(resp3 bool) *respio.Encoder {
	if cap(r.out.Buf) > 2*MaxValue {
		r.out.Buf = nil
	}
	r.out.Buf = r.out.Buf[:0]
	r.out.RESP3 = resp3
	return &r.out
}
