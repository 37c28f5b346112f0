package link

import (
	"encoding/json"
)

// Hosts tell each other what they know of their common peers' lives: as a connection opens, and whenever that changes.
// It goes ahead of all later messages. So whoever hears of anything that a life has done knows that the earlier ones have ended.

// Lives tells a host from an earlier self that has come back.
type Lives interface {
	// Own gives this host's last lives, ending with the present one.
	Own() []string
	// Ended has each known life of a peer, and whether it has had a successor.
	Ended(host int) map[string]bool
	// Learn adds to Ended, and reports whether that has changed.
	Learn(host int, ended map[string]bool) bool
}

// livesFrame is the body of a frame of kindLives, as JSON.
type livesFrame struct {
	Host  int             `json:"host"`
	Ended map[string]bool `json:"ended"`
}

// hasLives reports whether both ends name their lives.
func (c *conn) hasLives() bool { return c.mesh.Lives != nil && len(c.lives) > 0 && !c.peer.onDemand }

// checkLife refuses the other end if its life has had a successor.
func (c *conn) checkLife() error {
	if host := c.peer.host; c.hasLives() && c.mesh.Lives.Ended(host)[c.lives[len(c.lives)-1]] {
		c.peer.outlived = c.lives[len(c.lives)-1]
		return refuse("host %d has run on another computer since, so its disk is old; stop it, empty its data folder, and start it", host)
	}
	return nil
}

// Outlived has the last life of each host that was refused for having had a successor.
func (m *Mesh) Outlived() map[int]string {
	lives := map[int]string{}
	for _, p := range m.peers {
		if p.outlived != "" {
			lives[p.host] = p.outlived
		}
	}
	return lives
}

// meet follows the handshake. It ends the peer's other lives, and tells it of the other hosts'.
func (c *conn) meet() {
	if !c.hasLives() {
		return
	}
	m, ended := c.mesh, map[string]bool{}
	for life := range m.Lives.Ended(c.peer.host) {
		ended[life] = true
	}
	for i, life := range c.lives {
		ended[life] = i < len(c.lives)-1
	}
	m.learnLives(c.peer.host, ended)
	for _, host := range m.Cluster.Peers(c.peer.host) {
		c.tellLives(host)
	}
}

func (c *conn) tellLives(host int) {
	if ended := c.mesh.Lives.Ended(host); len(ended) > 0 && c.hasLives() {
		text, _ := json.Marshal(livesFrame{host, ended}) // its types cannot fail
		c.send(kindLives, text)
	}
}

func (c *conn) takeLives(body []byte) error {
	var f livesFrame
	if json.Unmarshal(body, &f) != nil {
		return errMalformed
	}
	c.mesh.learnLives(f.Host, f.Ended)
	return nil
}

// learnLives passes news of a peer on, and hangs up on it if its life has ended.
func (m *Mesh) learnLives(host int, ended map[string]bool) {
	if host < 0 || host >= len(m.byHost) || m.byHost[host] == nil || !m.Lives.Learn(host, ended) {
		return
	}
	if p := m.byHost[host]; p.connected() {
		if err := p.conn.checkLife(); err != nil {
			p.conn.close(err)
		}
	}
	for _, other := range m.Cluster.Peers(host) {
		if p := m.byHost[other]; p != nil && p.connected() {
			p.conn.tellLives(host)
		}
	}
}
