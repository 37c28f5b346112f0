package front

import "time"

const (
	decideEvery = 100 * time.Millisecond
	// A loop wants help once it runs for this share of its time, and takes at least minRate requests a second.
	busyShare = 0.75
	minRate   = 20_000
)

// Policy says when a second thread is worth its wake-ups: from when the loop is
// busy with requests, until their rate has halved or cores have become scarce.
type Policy struct {
	at    time.Duration
	taken int64
	until float64 // the rate below which the sides join, or 0 while they should be joined
}

// Apart takes the requests so far, the share of its time for which the loop has lately run, and whether it has to queue for a core.
func (p *Policy) Apart(now time.Duration, taken int64, share float64, crowded bool) bool {
	if now >= p.at+decideEvery {
		rate := float64(taken-p.taken) / (now - p.at).Seconds()
		p.at = now
		p.taken = taken
		if crowded || rate < p.until {
			p.until = 0
		} else if p.until == 0 && share >= busyShare && rate >= minRate {
			p.until = rate / 2
		}
	}
	return p.until > 0
}
