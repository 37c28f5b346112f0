package host_test

import (
	"strconv"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/host"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/wire"
)

// client is a front end that adds to one node's total.
type client struct {
	net     interface{ Wake() }
	queue   []port.Request
	sent    int64
	answers []int64
	shut    bool
}

func (c *client) add(amount int64) { c.addOn(1, amount) }

func (c *client) addOn(conn, amount int64) {
	c.sent++
	c.queue = append(c.queue, port.Request{Conn: conn, Seq: c.sent, Body: string(wire.AppendInt(nil, amount))})
	c.net.Wake()
}

func (c *client) Requests() ([]port.Request, []int64) {
	queue := c.queue
	c.queue = nil
	return queue, nil
}

func (c *client) Reply(_, _ int64, body []byte) {
	r := wire.NewReader(string(body))
	c.answers = append(c.answers, r.Int())
}

func (c *client) Tick(time.Duration, port.Status) {}
func (c *client) Shutdown()                       { c.shut = true }

// rig is a simulated cluster of the Tally design.
type rig struct {
	*sim.Cluster
	t       *testing.T
	file    *deploy.Cluster
	design  *node.Design
	options host.Options
	adjust  func(*host.Config)
	clients []*client // by node, of its latest boot
}

func newRig(t *testing.T, seed uint64, groups, replicas int, link string) *rig {
	file, err := deploy.Place(deploy.Plan{Groups: groups, Replicas: replicas, Layout: deploy.HostLayout, Hosts: replicas, Port: 10000})
	if err != nil {
		t.Fatal(err)
	}
	file.ID, file.Secret = "c"+strconv.FormatUint(seed, 10), "secret"
	r := &rig{t: t, file: file, design: nodetest.Design(replicas, link), clients: make([]*client, len(file.Nodes))}
	r.Cluster = sim.NewWorld(seed).NewCluster(file, func(cfg *host.Config) {
		cfg.Design, cfg.Options = r.design, r.options
		cfg.Frontend = func(n deploy.Node, _ int) (port.Frontend, error) {
			r.clients[n.ID] = &client{net: cfg.Net}
			return r.clients[n.ID], nil
		}
		if r.adjust != nil {
			r.adjust(cfg)
		}
	})
	return r
}

// single is one running node that has acknowledged a total of 5.
func single(t *testing.T) (*rig, *sim.Machine) {
	r := newRig(t, 1, 1, 1, node.KindLink)
	r.StartAll()
	r.add(0, 5)
	return r, r.Machines[0]
}

// add adds to a node's total, and waits for the answer.
func (r *rig) add(id int, amount int64) int64 {
	r.t.Helper()
	c := r.clients[id]
	n := len(c.answers)
	c.add(amount)
	if !r.Until(time.Second, func() bool { return len(c.answers) > n }) {
		r.t.Fatalf("no answer; error: %v", r.Err)
	}
	return c.answers[n]
}

// expect starts a machine, and checks its first node's boot state and total.
func (r *rig) expect(m *sim.Machine, state record.BootState, total int64) {
	r.t.Helper()
	if m.Start(); m.Host == nil {
		r.t.Fatalf("it did not start: %v", r.Err)
	}
	if n := m.Host.Nodes()[0]; n.Boot != state || n.Vars["total"] != total {
		r.t.Fatalf("booted %v with total %v, want %v with %d", n.Boot, n.Vars["total"], state, total)
	}
	r.Run(100 * time.Millisecond)
}

// scan reads a disk's whole log.
func (r *rig) scan(d *sim.Disk) (*record.Folder, *record.Reader, record.End) {
	r.t.Helper()
	folder, err := record.List(d)
	if err != nil {
		r.t.Fatal(err)
	}
	in := folder.Read(0)
	for in.Next() {
	}
	end, err := in.End()
	if err != nil || in.Err() != nil {
		r.t.Fatal(err, in.Err())
	}
	return folder, in, end
}
