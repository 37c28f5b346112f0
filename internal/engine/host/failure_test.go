package host_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/host"
	"instep/internal/engine/process/deploy"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/schema"
)

// poison is an amount that makes a fragile node's total too large.
const poison = 1 << 40

// fragile is a Tally whose step fails after it has changed the total and composed its reply.
type fragile struct{ node.Machine }

func (f fragile) Step(tx *node.Tx, step int) bool {
	taken := f.Machine.Step(tx, step)
	if f.Report()["total"].(int64) >= poison {
		panic(errors.New("tally.tla:7:9: assertion failed"))
	}
	return taken
}

// fragileRig has three fragile nodes on one host. The first has failed, after it had acknowledged 5 and then 7.
func fragileRig(t *testing.T, coarse bool) *rig {
	r := newRig(t, 1, 3, 1, node.KindLink)
	r.options.Retain = 64 << 10
	plain := r.design.New
	r.design.New = func(i int) node.Machine { return fragile{plain(i)} }
	r.design.Coarse = coarse
	r.StartAll()
	r.add(0, 5)
	r.clients[0].add(2)
	r.clients[0].add(poison)
	r.clients[0].add(1)
	r.Run(100 * time.Millisecond)
	return r
}

func TestAFailedStepStopsOnlyItsNode(t *testing.T) {
	for _, coarse := range []bool{false, true} {
		r := fragileRig(t, coarse)
		if c := r.clients[0]; len(c.answers) != 2 || c.answers[1] != 7 || !c.shut {
			t.Errorf("its client has the answers %v, and was sent away: %v", c.answers, c.shut)
		}
		if total := r.add(1, 3); total != 3 || r.clients[1].shut {
			t.Errorf("another node answers %d", total)
		}
		if folder, _, _ := r.scan(r.Machines[0].Disk); len(folder.Checkpoints) != 1 || folder.Checkpoints[0].Slot != 0 {
			t.Errorf("the checkpoints are %v", folder.Checkpoints)
		}
		nodes := r.Machines[0].Host.Nodes()
		if !strings.Contains(nodes[0].Failure, "tally.tla:7:9") || nodes[0].Status.Serving || nodes[1].Failure != "" {
			t.Errorf("the nodes report %+v", nodes)
		}
	}
}

// flagged is a client that says when it has requests, as a gateway does.
type flagged struct {
	*client
	ready *bool
}

func (f *flagged) FlagAt(ready *bool) { f.ready = ready }

func (f *flagged) Requests() ([]port.Request, []int64) {
	*f.ready = false
	return f.client.Requests()
}

func TestTheOtherPortsAreHeardAfterAFailedStep(t *testing.T) {
	r := newRig(t, 1, 3, 1, node.KindLink)
	plain := r.design.New
	r.design.New = func(i int) node.Machine { return fragile{plain(i)} }
	ports := map[int]*flagged{}
	r.adjust = func(cfg *host.Config) {
		cfg.Frontend = func(n deploy.Node, _ int) (port.Frontend, error) {
			r.clients[n.ID] = &client{net: cfg.Net}
			ports[n.ID] = &flagged{client: r.clients[n.ID]}
			return ports[n.ID], nil
		}
	}
	r.StartAll()
	r.clients[0].add(poison)
	r.Run(100 * time.Millisecond)
	for _, id := range []int{2, 1} {
		*ports[id].ready = true
		if total := r.add(id, 3); total != 3 {
			t.Errorf("node %d answers %d", id, total)
		}
	}
}

func TestAFailedNodeKeepsItsStateAndPinsNoLog(t *testing.T) {
	for _, rounds := range []int{0, 2000} {
		for _, killed := range []bool{false, true} {
			r := fragileRig(t, false)
			m := r.Machines[0]
			for range rounds {
				for range 20 {
					r.clients[1].add(1)
				}
				r.Run(time.Millisecond)
			}
			r.Run(time.Second)
			if s := m.Host.Stats().Log; rounds > 0 && (s.Position < 5*r.options.Retain || s.Kept > 2*r.options.Retain) {
				t.Errorf("the log is %+v", s)
			}
			if r.Err = nil; killed {
				m.Kill()
			} else {
				m.Stop()
			}
			r.expect(m, record.Intact, 7)
			if r.add(0, 1) != 8 || r.add(1, 1) != int64(20*rounds+1) || r.Err != nil {
				t.Errorf("after %d rounds, killed %v: wrong totals, or %v", rounds, killed, r.Err)
			}
		}
	}
}

func TestACorrectedDesignResumesAFailedNode(t *testing.T) {
	r := fragileRig(t, false)
	m := r.Machines[0]
	m.Kill()
	if err := host.Settle(host.Config{Design: r.design, Cluster: r.file, Disk: m.Disk.Mount()}); err != nil {
		t.Fatal(err)
	}
	r.design = nodetest.Design(1, node.KindLink)
	r.design.Schema.Hash = "corrected"
	r.expect(m, record.Intact, 7)
	if total := r.add(0, poison); total != poison+7 {
		t.Errorf("the total is %d", total)
	}
}

func TestAnInitialValueThatFailsIsAnError(t *testing.T) {
	r := newRig(t, 1, 1, 1, node.KindLink)
	r.design.New = func(int) node.Machine { panic(errors.New("tally.tla:2:9: division by zero")) }
	if r.StartAll(); r.Err == nil || !strings.Contains(r.Err.Error(), "tally.tla:2:9") {
		t.Errorf("got %v", r.Err)
	}
}

func TestDetectorSuspectsAFailedNodeOnALiveHost(t *testing.T) {
	r := newRig(t, 1, 1, 2, node.KindLink)
	d, plain := r.design, r.design.New
	d.Schema.Resources = append(d.Schema.Resources, schema.Resource{Kind: node.KindDetector}, schema.Resource{Kind: node.KindClock})
	d.Settings = append(d.Settings, node.Settings{}, node.Settings{})
	suspected := new(bool)
	d.New = func(i int) node.Machine {
		return []node.Machine{watcher{plain(0), suspected, new(int64)}, fragile{plain(1)}}[i]
	}
	expect := func(when string, want bool) {
		t.Helper()
		if r.Run(3 * time.Second); *suspected != want {
			t.Fatalf("%s: suspected %v", when, *suspected)
		}
	}
	restart := func(m int) {
		r.Machines[m].Kill()
		r.Machines[m].Start()
	}
	r.StartAll()
	expect("at first", false)
	r.clients[1].add(poison)
	expect("after the failure", true)
	restart(0)
	expect("after the watcher's restart", true)
	restart(1)
	expect("after its own restart", false)
}
