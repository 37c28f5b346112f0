// Package yield makes TCP connections give way to all other traffic on their paths, with no help from the network.
//
// A connection whose bytes are acknowledged late has met a queue. Its sending rate is then cut, and raised again for as
// long as they are on time, as in LEDBAT (RFC 6817). See journal/yielding-the-network.md.
package yield

import "time"

const (
	// Bytes are late once they have taken tolerance longer than the path's least round trip.
	tolerance = 10 * time.Millisecond
	// A connection is first limited when late probes have outnumbered timely ones by patience, since one is only jitter.
	patience = 4
	// Each late probe multiplies the limit by cut, and each timely one by growth.
	cut, growth = 0.5, 1.1
	// The limit, in bytes a second, lets leastRate and leastSegments through. It is lifted at slack times the rate in use.
	leastRate, leastSegments = 12 << 10, 8
	slack                    = 8
	// rateSpan is about the time over which the rate in use is taken.
	rateSpan = 200 * time.Millisecond
	// A peer that has not acknowledged a write within ackTime and a round trip is failing to. It may hold one back for 40 ms.
	ackTime = 100 * time.Millisecond
)

// Counts is what the kernel knows of a connection.
type Counts struct {
	// Written counts the bytes that it was given, Sent those that have left once, and Acked those acknowledged in order.
	Written, Sent, Acked int64
	// Sacked is about how many more have been acknowledged out of order.
	Sacked int64
	// Segment is the size of a full one.
	Segment int64
	// RoundTrip is the least that is known of its path.
	RoundTrip time.Duration
}

// mark is a count of bytes at a moment.
type mark struct {
	bytes int64
	at    time.Duration
}

// Pacer decides one connection's rate. It does no I/O. The zero value sets no limit.
type Pacer struct {
	// Limit is in bytes a second, or 0 for none.
	Limit float64
	// Overdue says that something was written too long ago to be still unacknowledged.
	Overdue bool

	probe     mark    // the bytes sent whose acknowledgement is awaited
	isProbing bool    // they are more than at the probe before
	rate      float64 // at which it has lately sent
	late      int     // probes, less the timely ones since
	cutAt     int64   // the bytes sent at the last cut, whose lateness says nothing of the new limit
	awaited   mark    // the same, of bytes written
}

// Look takes a new reading. It should come about every 20 ms.
func (p *Pacer) Look(now time.Duration, c Counts) {
	if c.Acked >= p.awaited.bytes {
		p.awaited = mark{c.Written, now}
	}
	p.Overdue = now-p.awaited.at > ackTime+c.RoundTrip

	// A receiver may put off acknowledging one segment, but not more.
	isOpen := p.isProbing && p.probe.bytes-c.Acked-c.Sacked > c.Segment
	elapsed := now - p.probe.at
	if elapsed <= 0 || isOpen && elapsed <= c.RoundTrip+tolerance {
		return
	}
	p.rate += (float64(c.Sent-p.probe.bytes)/elapsed.Seconds() - p.rate) * min(float64(elapsed)/float64(rateSpan), 1)
	if isOpen && c.Acked >= p.cutAt {
		p.slowDown(c)
	} else if !isOpen && p.isProbing {
		p.speedUp()
	}
	p.isProbing = c.Sent > p.probe.bytes
	p.probe = mark{c.Sent, now}
}

func (p *Pacer) slowDown(c Counts) {
	if p.late++; p.Limit == 0 && p.late < patience {
		return
	}
	if p.Limit == 0 || p.Limit > p.rate {
		p.Limit = p.rate
	}
	p.Limit = max(cut*p.Limit, leastLimit(c.Segment))
	p.late, p.cutAt = 0, c.Sent
}

func leastLimit(segment int64) float64 { return float64(max(leastRate, leastSegments*segment)) }

func (p *Pacer) speedUp() {
	p.late = max(p.late-1, 0)
	if p.Limit *= growth; p.Limit > slack*max(p.rate, leastRate) {
		p.Limit = 0
	}
}
