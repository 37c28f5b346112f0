package audit

import (
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// proxy is a running `instep proxy`.
type proxy struct {
	*job
	addr string
}

// startProxy starts one that knows the first group's nodes, and waits until it answers.
func (c *cluster) startProxy() proxy {
	addr := "127.0.0.1:" + strconv.Itoa(freePorts(c.t, 1))
	cmd := exec.CommandContext(c.t.Context(), c.tool, "proxy", "--listen", addr, "--timeout", "1.5s")
	for _, n := range c.members(0) {
		cmd.Args = append(cmd.Args, n.Addr)
	}
	cmd.Env = append(cmd.Environ(), "INSTEP_PASSWORD="+c.access.password)
	p := proxy{startJob(c.t, cmd), addr}
	c.t.Cleanup(func() { <-p.done })
	k := c.newCourier(addr)
	defer k.close()
	if k.insist(0, []string{"GET", "{k}"}) == nil {
		c.t.Fatal("the proxy has not answered for a minute")
	}
	return p
}

// Through the proxy, clients meet the same model, and never a reply after which a library would resend.
// A write of unknown outcome takes effect before any later command, or never.
func TestProxy(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		p := r.startProxy()
		var complaints atomic.Int64
		for i := range 5 * r.groups {
			r.load.wg.Go(func() {
				r.load.roam(i%r.groups, p.addr, pickByLength(20*time.Millisecond, 4*time.Millisecond), func(o op) {
					code, _, _ := strings.Cut(o.reply, " ")
					if slices.Contains([]string{"", "-MOVED", "-ASK", "-CLUSTERDOWN", "-TRYAGAIN"}, code) && complaints.Add(1) < 5 {
						t.Errorf("broken: a library behind the proxy has no cause to resend\n%v", o)
					}
				})
			})
		}
		r.inflictEach(pickByLength([]fault{processFaults[1], processFaults[3], processFaults[6], processFaults[7]}, slices.Concat(processFaults, diskFaults))...)
		r.load.stop()

		k := r.newCourier(p.addr)
		defer k.close()
		for g, cells := range r.load.cells { // No write is open after these, so the reads at the nodes are later than all.
			var reads [][]string
			for _, tag := range cells {
				reads = append(reads, readAll(tag))
			}
			ops := k.insist(g, reads...)
			if r.load.ops = append(r.load.ops, ops...); ops == nil {
				t.Fatalf("the proxy has not served group %d for a minute", g)
			}
		}
		for i, o := range r.load.ops {
			r.load.ops[i].settled = o.node == anyNode && o.reply != ""
		}
		r.finishUntimed(r.fitsItsLosses)
	})
}
