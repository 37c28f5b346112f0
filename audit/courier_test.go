package audit

import (
	"slices"
	"strings"
	"time"
)

// anyNode stands for the node of an address that a client knows only by a redirect, or as a proxy's.
const anyNode = -1

// courier is a client that keeps a connection for each group, and follows redirects to any address. It resends nothing.
type courier struct {
	c     *cluster
	proxy string // if set, the one address that it uses
	conns map[int]*conn
	next  map[int]string
}

func (c *cluster) newCourier(proxy string) *courier {
	return &courier{c: c, proxy: proxy, conns: map[int]*conn{}, next: map[int]string{}}
}

// someNode is one of the group's, where it was last seen.
func (c *cluster) someNode(group int) node {
	nodes := c.moved.Load()
	if nodes == nil {
		nodes = &c.nodes
	}
	return pick(slices.DeleteFunc(slices.Clone(*nodes), func(n node) bool { return n.Group != group })...)
}

// someAddress is that of such a node, or of its host.
func (c *cluster) someAddress(group int) string {
	n := c.someNode(group)
	if n.HostAddr != "" && oneIn(2) {
		return n.HostAddr
	}
	return n.Addr
}

// exchange has send use the group's connection. If none can be made, it gives no ops.
func (k *courier) exchange(group int, send func(*conn) []op) []op {
	way, addr := group, k.next[group]
	if k.proxy != "" {
		way, addr = 0, k.proxy
	}
	if k.conns[way] == nil {
		if delete(k.next, way); addr == "" {
			addr = k.c.someAddress(group)
		}
		c, err := dial(node{ID: anyNode, Group: anyNode, Addr: addr, access: &k.c.access})
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			return nil
		}
		k.conns[way] = c
	}
	ops := send(k.conns[way])
	for _, o := range ops {
		if o.isRedirect() {
			k.next[way] = strings.Fields(o.reply)[2]
		}
		if o.reply == "" || k.proxy == "" && (o.interrupted() || strings.Contains(o.reply, "CLUSTERDOWN")) {
			k.conns[way].close()
			delete(k.conns, way)
			time.Sleep(5 * time.Millisecond)
			break
		}
	}
	return ops
}

func (k *courier) send(group int, patience time.Duration, commands ...[]string) []op {
	return k.exchange(group, func(c *conn) []op { return c.pipeline(group, patience, commands...) })
}

// insist sends commands that are harmless to repeat, until all have a result. After a minute it gives none.
func (k *courier) insist(group int, commands ...[]string) []op {
	for end := now() + time.Minute; now() < end; time.Sleep(5 * time.Millisecond) {
		ops := k.send(group, 20*time.Second, commands...)
		if len(ops) > 0 && !slices.ContainsFunc(ops, func(o op) bool { return o.outcome() != answered }) {
			return ops
		}
	}
	return nil
}

func (k *courier) close() {
	for _, c := range k.conns {
		c.close()
	}
}

func (c *cluster) groupOf(key string) int { return c.slots[slotOf(tagOf(key))] }

// roam sends a group's receipts and its cells' commands by a courier, until the load stops. It shows each op to see.
func (l *load) roam(group int, proxy string, think time.Duration, see func(op)) {
	k := l.c.newCourier(proxy)
	defer k.close()
	for ; !l.stopped.Load(); time.Sleep(think) {
		for _, o := range k.exchange(group, func(c *conn) []op {
			var batch [][]string
			for range pick(1, 1, 2, 4, 12) {
				tag := l.cell(group, false)
				batch = append(batch, pick(read(tag), l.write(tag), l.write(tag), l.receipt(group)))
			}
			return l.send(c, group, untimed(patient), l.onCell(batch...)...)
		}) {
			see(o)
		}
	}
}
