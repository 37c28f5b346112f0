package deploy

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"

	"instep/internal/engine/process/tomlfile"
)

// Layout is a way of putting nodes into processes.
type Layout string

// The layouts.
const (
	NodeLayout Layout = "node" // each node is a process
	HostLayout Layout = "host" // a process holds one node of many groups
)

// DefaultPort is a cluster's first port, unless another is named.
const DefaultPort = 7000

// Machine is a computer of a cluster that spans several.
type Machine struct {
	Name    string `toml:"name"`
	Address string `toml:"address"` // an IP address or a host name
	Port    int    `toml:"port"`    // its first port, if not the plan's
	Zone    string `toml:"zone"`    // machines of one zone can fail together
	// Announce is the IP address or host name that clients are given, if not Address.
	Announce string `toml:"announce"`
}

// Plan is what a cluster is made from.
type Plan struct {
	Groups   int    `toml:"groups"`
	Replicas int    `toml:"replicas"`
	Layout   Layout `toml:"layout"`
	// Hosts is the number of processes on each machine in the host layout.
	Hosts int `toml:"hosts"`
	// Port is the first port on each machine. Nodes take the first ones, and each host two more.
	Port int `toml:"port"`
	// Ports is the number of ports for clients that each node has, if more than one.
	Ports int `toml:"-"`
	// Routed says that clients find their groups by key. A host of several nodes then gets ports for clients too, after all the others.
	Routed   bool   `toml:"-"`
	Password string `toml:"password"`
	Settings
	// TLS lists the streams to encrypt: "clients", "peers" or both.
	TLS []string `toml:"tls"`
	// Machines is empty for a cluster on this machine's loopback address.
	Machines []Machine `toml:"machine"`
}

var (
	plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,199}$`) // it is part of the names of files
	hostName  = regexp.MustCompile(`^[A-Za-z0-9:._-]+$`)
	// dnsName has a last part that is no number, so a mistyped IP address is not one.
	dnsName = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)
)

// LoadPlan reads a file that names a cluster's machines.
func LoadPlan(name string) (Plan, error) {
	p := Plan{Groups: 1, Port: DefaultPort}
	text, err := os.ReadFile(name)
	if err == nil {
		err = tomlfile.Decode(name, text, &p)
	}
	if err != nil {
		return p, err
	}
	// The keys that have defaults are read again over others, so that a zero shows that it was written.
	written := Plan{Replicas: 1, Hosts: 1, Settings: Settings{StrictWrites: true, StrictLibraries: true}}
	if err := tomlfile.Decode(name, text, &written); err != nil {
		return p, err
	}
	p.StrictLibraries = written.StrictLibraries && p.StrictWrites != written.StrictWrites
	whole := p
	whole.Replicas = written.Replicas // without replicas, the design says later
	switch {
	case len(p.Machines) == 0:
		err = errors.New("no [[machine]] is listed")
	case written.Hosts < 1:
		err = fmt.Errorf("each machine needs at least one host, not %d: leave hosts out for the default", p.Hosts)
	case written.Replicas < 1:
		err = fmt.Errorf("a group needs at least one node, not %d: leave replicas out for the design's", p.Replicas)
	case p.Hosts > 1 && p.Layout == NodeLayout:
		err = fmt.Errorf("hosts goes with layout = %q", HostLayout)
	default:
		err = whole.withDefaults().validate()
	}
	if err != nil {
		return p, fmt.Errorf("%s: %w", name, err)
	}
	return p, nil
}

// Between machines the cost is for each packet, so few hosts are best, until one loop has too many nodes.
// journal/default-layout.md has the figures.
const (
	nodesPerHost = 64
	// maxDefaultHosts leaves half of a machine of four cores to the kernel and the checker. A plan does not know the cores.
	maxDefaultHosts = 2
)

// withDefaults gives a plan for several machines the fastest layout and number of hosts, unless it names them.
func (p Plan) withDefaults() Plan {
	if len(p.Machines) == 0 {
		return p
	}
	nodes := (p.Groups*p.Replicas + len(p.Machines) - 1) / len(p.Machines) // on each machine
	if p.Layout == "" && nodes <= 1 && p.Hosts <= 1 {
		p.Layout = NodeLayout
	}
	p.Layout = cmp.Or(p.Layout, HostLayout)
	p.Hosts = cmp.Or(p.Hosts, min((nodes+nodesPerHost-1)/nodesPerHost, maxDefaultHosts))
	return p
}

// validateAddress refuses what other machines could not dial.
func (m Machine) validateAddress() error {
	if isDialable(m.Address) {
		return validateAnnounce(m.Name, m.Announce)
	}
	return fmt.Errorf("machine %s needs an address, as an IP address or a host name by which others reach it, with no port; %q is not one", m.Name, m.Address)
}

func validateAnnounce(machine, announce string) error {
	if announce == "" || isDialable(announce) {
		return nil
	}
	return fmt.Errorf("machine %s cannot announce %q: give an IP address or a host name by which clients reach it, with no port", machine, announce)
}

func isDialable(host string) bool {
	ip := net.ParseIP(host)
	return ip != nil && !ip.IsUnspecified() || dnsName.MatchString(host)
}

// seat is where a node goes: a machine, and one of its processes.
type seat struct{ machine, process int }

// Place makes a new cluster. On several machines its groups lie in cells, and on one they lie on a ring of hosts.
// If the machines have zones, no zone gets a majority of a group.
func Place(p Plan) (*Cluster, error) {
	p = p.withDefaults()
	if err := p.validate(); err != nil {
		return nil, err
	}
	if err := CheckPassword(p.Password); err != nil {
		return nil, err
	}
	seats, err := p.seats()
	if err != nil {
		return nil, err
	}
	c := &Cluster{Version: Version, ID: strings.ToLower(rand.Text()[:16]), Revision: 1, Secret: rand.Text(),
		Password: p.Password, Layout: p.Layout, Ports: p.Ports, Settings: p.Settings}
	c.Groups, c.Replicas = p.Groups, p.Replicas
	if c.TLS, err = newTLS(c.ID, p.TLS); err != nil {
		return nil, err
	}
	machines := p.Machines
	if len(machines) == 0 {
		machines = []Machine{{Address: "127.0.0.1"}}
	}
	used := make([]int, len(machines))
	take := func(m, ports int) string {
		used[m] += ports
		return joinAddr(machines[m].Address, cmp.Or(machines[m].Port, p.Port)+used[m]-ports)
	}
	order := func(a, b seat) int { return cmp.Or(a.machine-b.machine, a.process-b.process) }
	hosts := slices.Compact(slices.SortedFunc(slices.Values(seats), order))
	for id, s := range seats {
		host, _ := slices.BinarySearchFunc(hosts, s, order)
		c.Nodes = append(c.Nodes, Node{ID: id, Group: id / p.Replicas, Index: id % p.Replicas, Host: host,
			Client: take(s.machine, max(p.Ports, 1))})
	}
	for id, s := range hosts {
		c.Hosts = append(c.Hosts, Host{ID: id, Machine: machines[s.machine].Name, Zone: machines[s.machine].Zone, Generation: 1,
			Peer: take(s.machine, 1), Admin: take(s.machine, 1), Announce: machines[s.machine].Announce, Data: fmt.Sprintf("host-%d", id)})
	}
	held := make([]int, len(hosts))
	for _, n := range c.Nodes {
		held[n.Host]++
	}
	for id, s := range hosts {
		if p.Routed && held[id] > 1 {
			c.Hosts[id].Client = take(s.machine, max(p.Ports, 1))
		}
	}
	if err := c.Reindex(); err != nil {
		return nil, err
	}
	c.SealID()
	return c, c.validate()
}

// seats places the nodes, by id.
func (p Plan) seats() ([]seat, error) {
	if len(p.Machines) == 0 {
		return p.seatsOnOneMachine(), nil
	}
	limit, err := p.zoneLimit()
	if err != nil {
		return nil, err
	}
	return p.seatsOnMachines(limit), nil
}

func (p Plan) seatsOnOneMachine() []seat {
	seats := make([]seat, p.Groups*p.Replicas)
	for id := range seats {
		seats[id].process = id
		if p.Layout == HostLayout {
			seats[id].process = onRing(id/p.Replicas*p.Hosts/p.Groups, id%p.Replicas, p.Hosts)
		}
	}
	return seats
}

// onRing is a place on a ring of some size. Step 0 is the middle, and later steps go outwards from it.
// With each group's first node in the middle of its others, a host follows the same few peers that it leads.
func onRing(middle, step, size int) int {
	side := (step + 1) / 2 * (2*(step%2) - 1) // 0, 1, -1, 2, -2...
	return (middle + side + size) % size
}

func (p Plan) validate() error {
	switch {
	case p.Groups < 1 || p.Groups > Slots:
		return fmt.Errorf("a cluster has from 1 to %d groups, not %d", Slots, p.Groups)
	case p.Replicas < 1 || p.Replicas > 1024:
		return fmt.Errorf("a group has from 1 to 1024 nodes, not %d", p.Replicas)
	case p.Layout != NodeLayout && p.Layout != HostLayout:
		return fmt.Errorf("the layout is %q or %q, not %q", NodeLayout, HostLayout, p.Layout)
	case len(p.Machines) > 0 && len(p.Machines) < p.Replicas:
		return fmt.Errorf("groups of %d need as many machines, not %d", p.Replicas, len(p.Machines))
	case p.Layout == HostLayout && len(p.Machines) == 0 && p.Hosts < p.Replicas:
		return fmt.Errorf("groups of %d need as many hosts, not %d", p.Replicas, p.Hosts)
	}
	for i, m := range p.Machines {
		if !plainName.MatchString(m.Name) || slices.ContainsFunc(p.Machines[:i], func(o Machine) bool { return o.Name == m.Name }) {
			return fmt.Errorf("machine %q needs a name of its own, made of up to 200 letters, digits and . _ -", m.Name)
		}
		if err := m.validateAddress(); err != nil {
			return err
		}
		if j := slices.IndexFunc(p.Machines[:i], func(o Machine) bool { return o.Address == m.Address && o.Port == m.Port }); j >= 0 {
			return fmt.Errorf("machines %s and %s are both at %s", p.Machines[j].Name, m.Name, m.Address)
		}
	}
	return p.validateZoneNames()
}
