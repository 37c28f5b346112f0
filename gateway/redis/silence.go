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
	// lateSilence allows for two lost probes, once the client has answered one and so is known to be idle.
	lateSilence = 3*netio.ProbeAfter + probeGrace
	// probeFor, the longest silence that counts, is longer than libraries take to ask for the slot map.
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
	switch c := g.suspect; {
	case c == nil:
	case c.gone || !g.serves() || g.suspectedAt < g.workedAt:
		g.endProbes()
	case idle >= netio.ProbeAfter+probeGrace && g.router.net.Now() >= g.lookAt:
		switch silence := netio.Silence(c.stream); {
		case silence > probeFor:
			g.endProbes()
		case silence >= min(idle-probeFrom, lateSilence):
			g.router.hints.Referrals.Miss()
		default:
			g.lookAt = g.router.net.Now() + lateSilence - silence
		}
	}
}

func (g *Gateway) endProbes() {
	g.suspect.probe(false)
	g.suspect, g.lookAt = nil, 0
}

func (c *conn) probe(on bool) {
	if !c.gone {
		netio.Probe(c.stream, on)
	}
}
