package proxy

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"instep/gateway/redis"
)

const (
	// suspectAfter is the wait for a reply after which the group's other nodes are asked whether they lead.
	suspectAfter = 250 * time.Millisecond
	// They are asked again after a quarter of the wait so far, but at least once in slowestHunt.
	slowestHunt = 500 * time.Millisecond
	mostApart   = 32
)

var errFollows = errors.New("it does not lead")

// group is the proxy's view of a group of nodes.
type group struct {
	proxy     *proxy
	firstSlot int
	key       string // any that it owns, to route the commands about sessions
	addrs     []string
	leader    string // the address that new links go to
	huntAt    time.Duration
	isRetired bool
	lanes     []*lane // by weight, and then those for requests that go apart
}

func newGroup(p *proxy, s shard) *group {
	g := &group{proxy: p, firstSlot: s.ranges[0][0], addrs: s.addrs, leader: s.addrs[0]}
	for range apart {
		g.lanes = append(g.lanes, &lane{proxy: p, group: g})
	}
	for n, slot := 0, -1; !s.owns(slot); n++ {
		g.key = strconv.Itoa(n)
		slot = redis.Slot([]byte(g.key))
	}
	return g
}

// laneApart gives a lane that nobody is using, for a request that may wait for some group.
// If there are too many, it gives the one that has waited least of those that wait for that group.
func (g *group) laneApart(awaited *group) *lane {
	var alike []*lane
	for i, l := range g.lanes[apart:] {
		if !l.isBusy() && (i < mostApart || l.awaited == awaited) { // a further one stays with its group, so there is at most one for each
			l.awaited = awaited
			return l
		} else if l.awaited == awaited {
			alike = append(alike, l)
		}
	}
	if len(g.lanes[apart:]) >= mostApart && len(alike) > 0 {
		return slices.MinFunc(alike, func(a, b *lane) int { return cmp.Compare(a.delay(), b.delay()) })
	}
	g.lanes = append(g.lanes, &lane{proxy: g.proxy, group: g, awaited: awaited})
	return g.lanes[len(g.lanes)-1]
}

func (g *group) isStalled() bool { return slices.ContainsFunc(g.lanes, (*lane).isStalled) }

// follow sends new links to the address in a redirect. An unknown one shows that nodes have moved, and may be the only one that still answers.
func (g *group) follow(addr string) {
	g.leader = addr
	g.learn(addr)
}

// learn adds addresses at which the group may have a node, until the next survey, and gives those that are new.
func (g *group) learn(addrs ...string) (added []string) {
	for _, addr := range addrs {
		if !slices.Contains(g.addrs, addr) {
			g.addrs = append(g.addrs, addr)
			g.proxy.isOutdated = true
			added = append(added, addr)
		}
	}
	return added
}

// passOver sends new links to the next node, if they went to an address that has failed. Any node redirects them to the leader.
func (g *group) passOver(addr string) {
	if g.leader == addr {
		g.leader = g.addrs[(slices.Index(g.addrs, addr)+1)%len(g.addrs)]
	}
}

// hunt looks for a new leader, since a node that is paused or cut off redirects nobody.
func (g *group) hunt(stalled *lane) {
	p := g.proxy
	if p.net.Now() < g.huntAt || stalled.link == nil {
		return
	}
	g.huntAt = p.net.Now() + min(stalled.waited()/4, slowestHunt)
	p.isOutdated = true
	others := slices.DeleteFunc(slices.Clone(g.addrs), func(addr string) bool { return addr == stalled.link.addr })
	p.inquire(&inquiry{addrs: others, script: p.loggedIn().add("HELLO"), timeout: p.Timeout, done: func(error) {},
		judge: func(addr string, replies [][]byte) error {
			if !claimsToLead(replies[0]) {
				return errFollows
			}
			for _, l := range g.lanes {
				if l.link != nil && l.link.addr != addr && (l.isStalled() || !l.link.isOpen()) {
					g.leader = addr
					l.drop(mayHaveRun)
				}
			}
			return nil
		}})
}

// retire ends the links of a group that is no longer served.
func (g *group) retire() {
	g.isRetired = true
	for _, l := range g.lanes {
		if l.link != nil {
			l.drop(mayHaveRun)
		}
	}
}
