package audit

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// admits says whether the node lets in a new client that has these credentials.
func admits(n node, credentials access) error {
	n.access = &credentials
	c, err := dialLive(n)
	if err == nil {
		c.close()
	}
	return err
}

// mustRotate runs `rotate` under load, while new clients keep logging in at every node.
func (r *trial) mustRotate(args ...string) {
	name := "rotate " + strings.Join(args, " ")
	r.onlyRedirects(name, func() {
		j := r.launch(append([]string{"rotate"}, args...)...)
		for last := false; !last; {
			last = !j.running()
			for _, n := range r.nodes {
				if err := admits(n, r.access); err != nil {
					r.t.Errorf("during %s, node %d refused a client: %v", name, n.ID, err)
				}
			}
		}
		if !j.cmd.ProcessState.Success() {
			r.t.Fatalf("%s: %v: %s", name, j.cmd.ProcessState, &j.out)
		}
	})
}

// Each credential changes under load. No host restarts, no connection closes, and afterwards the old ones open nothing.
func TestRotation(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(recipe{layout: layout, groups: 2, password: "first"}.create(t))
		old, boots := r.access, r.bootCounts()
		var held []*conn
		for _, n := range r.nodes {
			c, err := dialLive(n)
			must(t, err)
			defer c.close()
			held = append(held, c)
		}

		r.mustRotate("password", "--password", "second")
		r.access.password = "second"
		r.mustRotate("certificate")
		r.mustRotate("authority")
		r.readAuthority()
		r.mustRotate("finish")
		r.readAuthority()

		for _, c := range held {
			if reply := c.pipeline(0, time.Minute, []string{"PING"})[0].reply; reply != "+PONG" {
				t.Errorf("a connection to node %d from before the rotation got %q", c.node.ID, reply)
			}
		}
		if after := r.bootCounts(); !slices.Equal(boots, after) {
			t.Errorf("hosts restarted: their boots were %v, and are %v", boots, after)
		}
		for _, n := range r.nodes {
			if admits(n, access{old.password, r.access.tls}) == nil {
				t.Errorf("node %d still takes the old password", n.ID)
			}
			if admits(n, access{r.access.password, old.tls}) == nil {
				t.Errorf("node %d still has a certificate of the old authority", n.ID)
			}
		}
		// Hosts that have restarted and hosts that have not must accept each other.
		r.load.polite = false
		r.inflictAll([]fault{kills[1], {"break every link", func(r *trial) { r.net.reset() }}}, 1)
		r.finish(passes, "--lost=-1")
	})
}
