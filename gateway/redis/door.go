package redis

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"instep/internal/engine/network/netio"
)

// door is an address that clients connect to: a node's, which serves its group, or a host's, which serves all the groups of its nodes.
type door struct {
	router   *Router
	home     *Gateway // nil for the host's
	listener netio.Listener
	conns    map[int64]*conn
	watched  []*conn // all that are not idle
	tickedAt time.Duration
	shut     bool
}

func (r *Router) openDoor(addr string, home *Gateway) (d *door, err error) {
	d = &door{router: r, home: home, conns: map[int64]*conn{}}
	d.listener, err = r.net.Listen(addr, d.accept)
	return d, err
}

func (d *door) accept(stream netio.Conn) netio.Handler {
	r := d.router
	r.lastConn++
	c := &conn{router: r, door: d, g: d.home, stream: stream, id: r.lastConn, known: r.cluster.Password == "",
		atHost: d.home == nil, byHost: d.home == nil, replySize: firstReplySize, active: r.net.Now()}
	if d.home == nil {
		c.g = r.running()
	} else {
		c.own.open(c, d.home)
	}
	d.conns[c.id] = c
	c.seat = r.Clients.Arrive(c)
	r.stats.Connections++
	if !c.known {
		c.watch()
	}
	return c
}

func (d *door) tick() {
	d.tickedAt = d.router.net.Now()
	d.watched = slices.DeleteFunc(d.watched, (*conn).tick)
}

// close answers all that is owed, and then closes every connection. The nodes behind it must be stopping.
func (d *door) close() {
	d.shut = true
	d.listener.Close()
	for _, c := range inOrder(d.conns) {
		c.release()
		c.close()
	}
}

// inOrder gives a map's values in an order that a simulation can repeat.
func inOrder[K cmp.Ordered, V any](m map[K]V) (values []V) {
	if len(m) == 0 {
		return nil // without allocating
	}
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

// leave keeps the host's connections from waiting for a node that has stopped.
func (d *door) leave(stopped *Gateway) {
	for _, c := range stopped.paused {
		c.isPaused = false
	}
	for _, c := range inOrder(d.conns) {
		if c.g == stopped {
			c.g = d.router.running()
		}
		if c.place.line == &stopped.line {
			c.place = place{}
		}
		c.stream.Pause(false) // it pauses again if it has another reason
	}
	stopped.paused = nil
	stopped.line.conns = nil
	d.tick()
}

// answered counts the replies of the nodes behind the door.
func (d *door) answered() (count int64) {
	for _, g := range d.router.gateways {
		if g != nil && (d.home == nil || d.home == g) {
			count += g.answered
		}
	}
	return count
}
