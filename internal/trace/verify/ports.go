package verify

// ports knows where each connection stands.
type ports struct {
	places map[uint64]int32 // by resource and connection: an index into next
	next   []uint64         // the number of the next request, 0 if that is not known, or closed
	whole  bool             // it has every connection of this boot
	// The connection that was last asked for, and its place. Requests come in runs.
	lastKey   uint64
	lastPlace int32
}

const (
	closed = ^uint64(0)
	// maxConnections bounds next. Beyond it, a connection's order is checked from its next request on.
	maxConnections = 1 << 18
)

// of finds a connection's place in next.
func (p *ports) of(res int, conn uint64) *uint64 {
	key := uint64(res)<<48 ^ conn
	if key != p.lastKey || len(p.next) == 0 {
		p.lastPlace = p.placeOf(key)
		p.lastKey = key
	}
	return &p.next[p.lastPlace]
}

func (p *ports) placeOf(key uint64) int32 {
	if place, ok := p.places[key]; ok {
		return place
	}
	if len(p.next) >= maxConnections {
		*p = ports{}
	}
	if p.places == nil {
		p.places = map[uint64]int32{}
	}
	p.places[key] = int32(len(p.next))
	p.next = append(p.next, 0)
	return p.places[key]
}

// request notes a request, and gives the number that it must have.
func (p *ports) request(res int, conn, seq uint64) uint64 {
	next := p.of(res, conn)
	want := *next
	if want == 0 && p.whole {
		want = 1
	} else if want == 0 {
		want = seq
	}
	*next = seq + 1
	return want
}

// close reports whether the connection was open.
func (p *ports) close(res int, conn uint64) bool {
	next := p.of(res, conn)
	open := *next != closed
	*next = closed
	return open
}
