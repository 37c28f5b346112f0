package conform

import (
	"slices"
	"strconv"

	"instep/gateway/jsonport"
	"instep/internal/engine/clients/channel"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/host"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/runtime/node"
	"instep/runtime/schema"
)

// listener is the real JSON front end of a port or a channel, during one boot of its node.
// It places each thing that clients do at the moment when it reaches the node or leaves it.
type listener struct {
	port.Frontend
	run      *run
	node     int
	front    *front
	addr     string
	net      netio.Net
	resource schema.Resource
	channel  *channel.Channel      // nil for a port
	conns    map[int64]*connection // by the front end's number
	// taker is the one connection to an output, whose requests all look alike.
	taker *connection
}

// openFronts makes a host open its node's ports and channels as it starts.
func (r *run) openFronts(cfg *host.Config) {
	index := r.indexOn(cfg.Host)
	n := r.nodes[index]
	n.listeners = nil
	net := cfg.Net
	seats := quota.NewClients(0, 0)
	resources := r.compiled.Schema.Resources
	open := func(place deploy.Node, resource schema.Resource) (*listener, error) {
		i := slices.IndexFunc(r.design.fronts, func(f *front) bool { return f.name == resource.Name })
		l := &listener{run: r, node: index, front: r.design.fronts[i], addr: place.ClientAddr(i), net: net, resource: resource, conns: map[int64]*connection{}}
		if l.front.role == r.roleOf(index) {
			n.listeners = append(n.listeners, l)
		}
		var err error
		l.Frontend, err = jsonport.Open(net, seats, l.addr, nil, r.compiled.Schema, resource)
		return l, err
	}
	cfg.Frontend = func(place deploy.Node, res int) (port.Frontend, error) { return open(place, resources[res]) }
	channels := map[int]*channel.Channel{}
	cfg.Supply = func(place deploy.Node, res int) (node.Supplied, error) {
		if c := channels[res]; c != nil {
			return c, nil
		}
		c := channel.New(r.compiled, res)
		for _, end := range c.Resources {
			channels[end] = c
		}
		l, err := open(place, c.Port)
		l.channel = c
		c.Frontend = l
		return c, err
	}
}

// pumpChannels does for a host what its process does after each iteration.
func (r *run) pumpChannels(host int) {
	index := r.indexOn(host)
	for _, l := range r.nodes[index].listeners {
		if l.channel != nil && r.Machines[host].Running() && l.channel.Pump(l.net.Now()) {
			r.Machines[host].Host.Notify(r.file.Nodes[index].ID, l.channel.Resources[0])
		}
	}
}

// current reports whether the boot that opened l is still running.
func (l *listener) current() bool {
	return l.run.Machines[l.run.hostOf(l.node)].Running() && slices.Contains(l.run.nodes[l.node].listeners, l)
}

func (l *listener) log(op clientOp, c *connection, seq, body int64) *event {
	return l.run.log(&event{kind: clientEvent, node: l.node, order: order{op: op, front: l.front.name, node: l.node, conn: c.id, seq: seq, body: body}})
}

func (l *listener) number(t *schema.Type, body string) int64 {
	n, _ := strconv.ParseInt(string(jsonport.Decode(l.run.compiled.Schema, t, body)), 10, 64) // 0 for a channel's `true`
	return n
}

// Requests implements port.Frontend.
func (l *listener) Requests() (requests []port.Request, closed []int64) {
	requests, closed = l.Frontend.Requests()
	if !l.current() {
		return requests, closed
	}
	for _, q := range requests {
		if l.front.kind == outputFront {
			l.conns[q.Conn] = l.taker
			l.taker.delivered++
			continue
		}
		body := l.number(l.resource.Read, q.Body)
		c := l.run.clients.senders[body]
		if c == nil || c.delivered == len(c.sent) || c.sent[c.delivered] != body {
			l.run.fail("node %d got the request %d, which no client had sent next", l.node, body)
			continue
		}
		c.delivered++
		l.conns[q.Conn] = c
		l.log(opSend, c, int64(c.delivered), body)
	}
	for _, conn := range closed {
		if c := l.conns[conn]; c != nil {
			c.seenClosed = true
			l.log(opClose, c, 0, 0).void = l.front.kind != portFront
		}
	}
	return requests, closed
}

// Reply implements port.Frontend. A port's reply is taken only if a client gets it, but a channel's has left its queue in any case.
func (l *listener) Reply(conn, seq int64, body []byte) {
	if c := l.conns[conn]; c != nil && l.current() {
		e := l.log(opTake, c, seq, l.number(l.resource.Write, string(body)))
		e.void = l.front.kind == portFront || l.front.kind == inputFront
		c.expected = append(c.expected, e)
	}
	l.Frontend.Reply(conn, seq, body)
}
