package redis

import (
	"time"

	"instep/internal/engine/network/netio"
)

// Most libraries that cannot reach a leader send their commands to nobody else. They only ask others for the slot map,
// as an idle application may too. To tell the two apart, a leader whose requests have stopped probes the connection that it last answered.
const (
	probeFrom = 300 * time.Millisecond
	// probeGrace allows for the probe's round trip.
	probeGrace = 400 * time.Millisecond
	// probeFor is longer than libraries take to ask for the slot map.
	probeFor = 90 * time.Second
)

// watchSilence tells the host's advisor for as long as the node's last client gives no sign of life.
func (g *Gateway) watchSilence() {
	idle := g.router.net.Now() - g.workedAt
	if g.suspect == nil && g.last != nil && g.suspectedAt < g.workedAt && idle >= probeFrom {
		g.suspect = g.last.conn
		g.suspectedAt = g.workedAt
		g.suspect.probe(true)
	}
	c := g.suspect
	switch isDue := idle >= netio.ProbeAfter+probeGrace; {
	case c == nil:
	case c.gone || !g.serves() || g.suspectedAt < g.workedAt || idle > probeFor || isDue && netio.Silence(c.stream) < idle-probeFrom:
		c.probe(false)
		g.suspect = nil
	case isDue:
		g.router.hints.Referrals.Miss()
	}
}

func (c *conn) probe(on bool) {
	if !c.gone {
		netio.Probe(c.stream, on)
	}
}
