package redis

// A node takes requests in the order of their arrival, so a small request waits for all the
// writes ahead of it. The gateway keeps those few: once maxWriting bytes of them have no
// answer, connections with much to send wait in line, and the others go by.
const (
	maxWriting = 8 << 20
	// A connection goes by the line while its requests without an answer come to at most lightShare bytes.
	lightShare = 16 << 10
	// turnBytes is how much a connection may send in its turn, unless its next request alone is larger.
	turnBytes = 256 << 10
)

// line is a gateway's connections that wait to send.
type line struct {
	writing  int // bytes of writes that have no answer
	promised int // bytes of the turns that have been given and not begun
	conns    []*conn
}

// place is a connection's part in its gateway's line.
type place struct {
	line     *line // that it waits in, or has its turn from
	inLine   bool
	wanted   int // the size of the request that it waits with
	promised int // its part of line.promised
	turn     int // bytes left of its turn
}

func (l *line) busy() bool { return l.writing >= maxWriting || len(l.conns) > 0 }

// waitsInLine reports whether a request of this size must wait, and if so pauses the connection.
func (c *conn) waitsInLine(size int) bool {
	if c.place.turn > 0 || !c.place.inLine && c.pending+size <= lightShare {
		return false
	}
	c.stream.Pause(true)
	if !c.place.inLine {
		c.place = place{line: &c.g.line, inLine: true, wanted: size}
		c.g.line.conns = append(c.g.line.conns, c)
		*c.g.ready = true
	}
	return true
}

// beginTurn ends the promise of a turn. From here on, the connection's writes count for themselves.
func (c *conn) beginTurn() {
	if c.place.promised > 0 {
		c.place.line.promised -= c.place.promised
		c.place.promised = 0
	}
}

// advance gives turns to the first connections, as far as there is room.
func (l *line) advance() {
	for len(l.conns) > 0 && l.writing+l.promised < maxWriting {
		c := l.conns[0]
		l.conns[0] = nil
		l.conns = l.conns[1:]
		if c.gone {
			continue
		}
		turn := max(c.place.wanted, turnBytes)
		c.place = place{line: l, promised: turn, turn: turn}
		l.promised += turn
		c.stream.Pause(false)
	}
}
