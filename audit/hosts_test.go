package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// overwrites is a pipeline of mostly plain SETs to one cell, so that an entry can drop many of them.
// The other commands name a key between two SETs, which must keep the earlier one.
func (l *load) overwrites(tag string) (commands [][]string) {
	a, b := "{"+tag+"}a", "{"+tag+"}b"
	for range pick(8, 24, 40) {
		value := l.fresh() + "000"
		command := []string{"SET", pick(a, a, a, b), value}
		if oneIn(5) {
			command = pick([]string{"GET", a}, readAll(tag), []string{"INCR", a}, []string{"SET", a, value, "GET"},
				[]string{"SETNX", a, value}, []string{"DEL", b, a}, []string{"MSET", b, value, a, value})
		}
		commands = append(commands, command)
	}
	return commands
}

// acrossGroups sends one pipeline to a host's address, in which the commands of all groups are interleaved.
// Order and MOVED hold for each group within a pipeline, so the record has each group's part as a connection
// of its own, to that group's node on the host.
func (l *load) acrossGroups(c *conn, byGroup [][][]string) []op {
	var groups []int
	for g, commands := range byGroup {
		groups = append(groups, slices.Repeat([]int{g}, len(commands))...)
	}
	rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	var commands [][]string
	taken := make([]int, len(byGroup))
	for _, g := range groups {
		commands = append(commands, byGroup[g][taken[g]])
		taken[g]++
	}
	ops := c.pipeline(0, patient, commands...)
	lastConn := connections.Add(int64(len(byGroup)))
	for i, g := range groups {
		members := l.c.members(g)
		local := slices.IndexFunc(members, func(n node) bool { return n.Host == c.node.Host })
		ops[i].conn = lastConn - int64(g)
		ops[i].node = members[local].ID
		ops[i].group = g
		ops[i].own = true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ops = append(l.ops, ops...)
	return ops
}

// hostClient keeps a connection to the host of a node, whichever groups that leads, until the load stops.
// It returns how many of its pipelines had results from several groups.
func (l *load) hostClient(n node, think time.Duration) (shared int) {
	n.Addr = n.HostAddr
	var standIn string // the last that was tried
	for ; !l.stopped.Load(); time.Sleep(50 * time.Millisecond) {
		c, err := dial(n)
		if err != nil {
			continue
		}
		for well := true; well && !l.stopped.Load(); time.Sleep(rand.N(2 * think)) {
			byGroup := make([][][]string, l.c.groups)
			for g := range byGroup {
				byGroup[g] = append(l.overwrites(l.privateCell(g)), l.receipt(g), read(l.cell(g, false)))
			}
			served := map[int]bool{}
			for _, o := range l.acrossGroups(c, byGroup) {
				well = well && o.outcome() != unknown
				if o.outcome() == answered {
					served[o.group] = true
				}
				if _, toNode := l.redirect(o); o.isRedirect() && !toNode {
					addr := strings.Fields(o.reply)[2]
					if !l.c.isHostAddr(addr) && addr != standIn && !isStandIn(c, addr) {
						l.c.t.Errorf("a redirect names no address of the cluster: %v", o)
					}
					if !l.c.isHostAddr(addr) {
						standIn = addr
					}
				}
			}
			if len(served) > 1 {
				shared++
			}
		}
		c.close()
	}
	return shared
}

// isStandIn reports whether addr is a port of the host's machine that says it is a stand-in.
// Silence there is excused only if the host is silent too, on the connection that got the redirect.
func isStandIn(host *conn, addr string) bool {
	n := host.node
	machine, _, _ := strings.Cut(n.Addr, ":")
	if !strings.HasPrefix(addr, machine+":") {
		return false
	}
	n.Addr = addr
	for range 3 { // The host may have been paused between the two questions.
		if c, err := dial(n); err == nil {
			reply := c.pipeline(0, patient, []string{"DBSIZE"})[0].reply
			if c.close(); reply != "" {
				return strings.HasPrefix(reply, "-CLUSTERDOWN this address stands in")
			}
		}
		if host.pipeline(0, patient, []string{"PING"})[0].reply == "" {
			host.close()
			return true
		}
	}
	return false
}

// listing is one pass of SCAN, and then of DBSIZE, over the addresses of all hosts.
type listing struct {
	scan
	size int
}

// listHosts asks each host until it has answered, whoever leads its groups meanwhile.
func (l *load) listHosts() (listing, error) {
	all := listing{scan: scan{from: now()}}
	for _, n := range l.c.members(0) {
		n.Addr = n.HostAddr
		for cursor, more := "0", true; more; more = cursor != "0" {
			reply, err := insist(n, "SCAN", cursor, "COUNT", pick("50", "500"))
			if err != nil {
				return all, err
			}
			cursor = all.add(reply)
		}
		reply, err := insist(n, "DBSIZE")
		if err != nil {
			return all, err
		}
		size, _ := strconv.Atoi(reply[1:])
		all.size += size
	}
	all.to = now()
	return all, nil
}

// insist repeats a read until it gets no error.
func insist(n node, command ...string) (reply string, err error) {
	for deadline := now() + 2*time.Minute; now() < deadline; time.Sleep(20 * time.Millisecond) {
		c, err := dial(n)
		if err != nil {
			continue
		}
		reply = c.pipeline(0, patient, command)[0].reply
		if c.close(); reply != "" && reply[0] != '-' {
			return reply, nil
		}
	}
	return "", fmt.Errorf("%s gave %v no result for two minutes; the last reply was %q", n.Addr, command, reply)
}

// judgeListing requires that the hosts covered each group once.
func (r *trial) judgeListing(all listing) {
	least, most := 0, 0
	for g := range r.groups {
		s := all.scan
		s.group = g
		s.keys = slices.DeleteFunc(slices.Clone(s.keys), func(key string) bool { return r.slots[slotOf(tagOf(key))] != g })
		if broken := judgeScan(s, r.load.ops); len(broken) > 0 {
			r.t.Errorf("the hosts' scan in [%.4f %.4f] has %d faults in group %d, such as: %s",
				s.from.Seconds(), s.to.Seconds(), len(broken), g, broken[0])
		}
		possible, certain := s.bounds(r.load.ops)
		most += len(possible)
		for _, required := range certain {
			if required {
				least++
			}
		}
	}
	if all.size < least || all.size > most {
		r.t.Errorf("the hosts' sizes in [%.4f %.4f] add up to %d, and not to between %d and %d",
			all.from.Seconds(), all.to.Seconds(), all.size, least, most)
	}
}

func (c *cluster) isHostAddr(addr string) bool {
	return slices.ContainsFunc(c.nodes, func(n node) bool { return n.HostAddr == addr })
}

// Pipelines that span groups at a host's address, and overwrite their own SETs, keep the promises through the faults.
// So do SCAN and DBSIZE there.
func TestHostAddresses(t *testing.T) {
	together(t)
	r := newTrial(recipe{layout: "host", groups: 6, options: []string{"--hosts", "5"}}.create(t))
	r.load.start(pickByLength(60*time.Millisecond, 10*time.Millisecond))
	shared := make([]int, len(r.hosts))
	for _, n := range r.members(0) {
		r.load.wg.Go(func() {
			shared[n.Host] = r.load.hostClient(n, pickByLength(200*time.Millisecond, 100*time.Millisecond))
		})
	}
	var listings []listing
	r.load.wg.Go(func() {
		for ; !r.load.stopped.Load(); time.Sleep(300 * time.Millisecond) {
			all, err := r.load.listHosts()
			if err != nil {
				t.Error(err)
				return
			}
			listings = append(listings, all)
		}
	})
	faults := pickByLength([]fault{kills[1], processFaults[3], processFaults[4], {"storm", (*trial).storm}}, processFaults)
	for _, i := range rand.Perm(len(faults)) {
		r.inflict(faults[i])
	}
	r.finish(passes, "--lost=-1")
	for _, all := range listings {
		r.judgeListing(all)
	}
	t.Logf("%d listings of all hosts", len(listings))
	if t.Logf("pipelines with results from several groups, by host: %v", shared); slices.Max(shared) == 0 {
		t.Error("the record proves too little: no pipeline had results from several groups")
	}
}
