package audit

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

// More idle connections than a host has descriptors take none from its log, and shut out no client that sends a request.
func TestIdleConnections(t *testing.T) {
	inLayouts(t, "node", func(t *testing.T, layout string) {
		const descriptors = 256
		r := newTrial(recipe{layout: layout, groups: 1, options: []string{"--retain", "4"}}.create(t))
		r.atHome = true
		r.end(syscall.SIGINT, r.all()...)
		for _, h := range r.hosts {
			h.wrap = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptors), "sh"}
		}
		r.inflictAll([]fault{{"idle connections crowd every host", func(r *trial) {
			for _, n := range r.nodes {
				for range descriptors + 20 {
					for _, addr := range []string{n.Addr, n.Admin} {
						if c, err := net.DialTimeout("tcp", addr, time.Second); err == nil {
							defer func() { _ = c.Close() }()
						}
					}
				}
			}
			f := r.startFlood(2, 4, 64<<10)
			f.await(24) // Each host opens many segments and checkpoints.
			f.stop()
			r.mend("idle connections")
			r.failover(1, func() { r.kill(r.h[0]) })
			r.mend("a kill among idle connections")
		}}}, pickByLength(1, 4))
		r.finish(lostNothing, "--lost=-1")
	})
}

// Clients that ask for gigabytes and read nothing lose their connections, and nobody else is refused anything.
func TestClientsThatStopReading(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		const (
			clients, requests = 12, 200
			grace             = 20 * time.Second // for a client that moves no byte
		)
		r := newTrial(recipe{layout: layout, groups: 1, memoryMiB: 512, direct: true}.create(t))
		key := keyIn(r.load.privateCell(0))
		r.insist(0, patient, []string{"SET", key, strings.Repeat("r", 1<<20)})
		r.inflictAll([]fault{{"clients stop reading", func(r *trial) {
			var stalled []*conn
			leader := r.leader(0)
			for range clients {
				c, err := dial(leader)
				must(t, err)
				defer c.close()
				_, err = c.Write([]byte(strings.Repeat("GET "+key+"\r\n", requests)))
				must(t, err)
				stalled = append(stalled, c)
			}
			time.Sleep(grace + 10*time.Second)
			for _, c := range stalled {
				must(t, c.SetDeadline(time.Now().Add(time.Minute)))
				values := 0
				for range requests {
					if reply, _ := c.read(); strings.HasPrefix(reply, "$") {
						values++
					}
				}
				if values == requests {
					t.Errorf("a client that read nothing for %v kept its connection", grace+10*time.Second)
				}
			}
		}}}, 1)
		for _, o := range r.load.ops {
			if o.gotOOM() || o.outcome() == dropped || strings.Contains(o.reply, "overloaded") {
				t.Errorf("beside clients that do not read: %v", o)
				break
			}
		}
		r.finish(passes, "--lost=-1")
	})
}
