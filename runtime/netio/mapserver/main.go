// Command mapserver ID HOSTS is a map behind the gateway, with no replication, for comparing ways of doing I/O.
package main

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"instep/runtime/deploy"
	"instep/runtime/hints"
	"instep/runtime/netio"
	"instep/runtime/port"
	"instep/runtime/redis"
)

func main() {
	runtime.GOMAXPROCS(4)
	id, _ := strconv.Atoi(os.Args[1])
	n, _ := strconv.Atoi(os.Args[2])
	c, _ := deploy.Place(deploy.Plan{Groups: 15 * n, Replicas: 1, Layout: "host", Hosts: n, Port: 11000})
	e, _ := netio.NewEpoll()
	r := redis.NewRouter(e, c, hints.NewTable(c.Groups), redis.Plain())
	var gs []*redis.Gateway
	for _, n := range c.NodesOn(id) {
		g, err := r.Open(n)
		if err != nil {
			panic(err)
		}
		gs = append(gs, g)
	}
	m := map[string]string{}
	var q redis.Request
	var b []byte
	var tick time.Duration
	for {
		e.Poll(max(0, tick-e.Now()))
		if e.Now() >= tick {
			tick = e.Now() + 20*time.Millisecond
			for _, g := range gs {
				g.Tick(0, port.Status{Role: "leader", Leader: 1, Term: 1, Serving: true})
			}
		}
		for _, g := range gs {
			rs, _ := g.Requests()
			for _, x := range rs {
				redis.DecodeRequest(x.Body, &q)
				rep := redis.Reply{}
				if q.Op == redis.OpSet {
					m[strings.Clone(q.Key)] = strings.Clone(q.Args[0])
				} else if v, ok := m[q.Key]; ok {
					rep.Kind, rep.Text = redis.KindBulk, v
				} else {
					rep.Kind = redis.KindNil
				}
				b = redis.AppendReply(b[:0], rep)
				g.Reply(x.Conn, x.Seq, b)
			}
		}
		e.Flush()
	}
}
