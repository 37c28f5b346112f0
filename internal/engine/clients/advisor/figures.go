package advisor

import (
	"time"

	"instep/runtime/wire"
)

// figures is what a host says of itself on its heartbeats, so that each peer can compare the members of a group.
type figures struct {
	flush    time.Duration // see flushGauge
	quiet    time.Duration // since a client last sent it a request, up to maxQuiet
	visits   int64         // other signs of clients, so far
	missed   bool          // clients that were sent to it have not come, and it is stranded if they try again
	stranded bool          // clients do not reach it
	leaving  bool          // it is about to stop
	links    []linkFigures // to the peers that it hears
	pinned   []int         // groups whose leads must not go home: it has moved them on purpose, or seen that fail
}

// linkFigures is one end's view of a link.
type linkFigures struct {
	peer      int
	roundTrip time.Duration // the least of late
	smoothed  time.Duration // the usual round trip, with the waits for both hosts' loops
	loss      int64         // the share of segments that were sent again, in parts per million
	referrals int64         // ticks in which this end has sent clients to the peer
}

const (
	million = 1_000_000
	// maxPinned keeps the figures within what a heartbeat carries.
	maxPinned = 1000
)

// link is the host's view of its link to a peer, or nil if it does not hear the peer.
func (f *figures) link(peer int) *linkFigures {
	for i := range f.links {
		if f.links[i].peer == peer {
			return &f.links[i]
		}
	}
	return nil
}

func (f *figures) encode() string {
	b := wire.AppendInt(nil, f.flush.Microseconds())
	b = wire.AppendInt(b, f.quiet.Milliseconds())
	b = wire.AppendInt(b, f.visits)
	b = wire.AppendBool(b, f.missed)
	b = wire.AppendBool(b, f.stranded)
	b = wire.AppendBool(b, f.leaving)
	b = wire.AppendUint(b, uint64(len(f.links)))
	for _, l := range f.links {
		b = wire.AppendInt(b, int64(l.peer))
		b = wire.AppendInt(b, l.roundTrip.Microseconds())
		b = wire.AppendInt(b, l.smoothed.Microseconds())
		b = wire.AppendInt(b, l.loss)
		b = wire.AppendInt(b, l.referrals)
	}
	pinned := f.pinned[:min(len(f.pinned), maxPinned)]
	b = wire.AppendUint(b, uint64(len(pinned)))
	for _, group := range pinned {
		b = wire.AppendInt(b, int64(group))
	}
	return string(b)
}

// decode replaces f, and reports whether the note was whole.
func (f *figures) decode(note string) bool {
	r := wire.NewReader(note)
	f.flush = time.Duration(r.Int()) * time.Microsecond
	f.quiet = time.Duration(r.Int()) * time.Millisecond
	f.visits = r.Int()
	f.missed = r.Bool()
	f.stranded = r.Bool()
	f.leaving = r.Bool()
	f.links = f.links[:0]
	for range r.Count() {
		l := linkFigures{peer: int(r.Int())}
		l.roundTrip = time.Duration(r.Int()) * time.Microsecond
		l.smoothed = time.Duration(r.Int()) * time.Microsecond
		l.loss = r.Int()
		l.referrals = r.Int()
		f.links = append(f.links, l)
	}
	f.pinned = f.pinned[:0]
	for range r.Count() {
		f.pinned = append(f.pinned, int(r.Int()))
	}
	return !r.Bad()
}

const (
	// A disk that has not been flushed for flushMemory counts as quick, unless its flushes took over crippledFlush.
	// A node with such a disk may fail to win an election, so it is not handed the lead until it has done better.
	flushMemory   = time.Second
	crippledFlush = 250 * time.Millisecond
)

// flushGauge says how long a host's flushes take. One slow flush counts only while it lasts.
type flushGauge struct {
	count        int64
	total        time.Duration
	last, before time.Duration // the means of the last two ticks in which flushes ended
	lastAt       time.Duration
}

// read takes the number and the total time of the flushes so far, and how long the running one has taken.
func (g *flushGauge) read(now time.Duration, count int64, total, running time.Duration) time.Duration {
	if count > g.count {
		mean := (total - g.total) / time.Duration(count-g.count)
		g.before = g.last
		if g.count == 0 {
			g.before = mean
		}
		g.last = mean
		g.lastAt = now
		g.count = count
		g.total = total
	}
	usual := min(g.last, g.before)
	if now > g.lastAt+flushMemory && usual < crippledFlush {
		usual = 0
	}
	return max(usual, running)
}
