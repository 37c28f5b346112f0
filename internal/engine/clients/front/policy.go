package front

import "time"

const (
	decideEvery = 100 * time.Millisecond
	// A loop wants help once it runs for busyShare of its time, and takes at least minRate requests a second.
	busyShare = 0.75
	minRate   = 20_000
	// Cores are scarce if the loop queues for one for this share of its time. The length of one wait says
	// little, since a busy loop seldom leaves its core.
	crowdedShare = 0.2
	// The sides stay apart for this long after the load has fallen, because pipelines come in bursts.
	linger = 5 * time.Second
)

// Policy says when a second thread is worth its wake-ups: from when the loop is busy
// with requests, until their rate has stayed below half of that or cores have become scarce.
type Policy struct {
	at       time.Duration
	taken    int64
	lowRate  float64       // below which the sides join, or 0 while they should be joined
	lastBusy time.Duration // when the rate was last above that
}

// Apart takes the requests so far, and the shares of its time for which the loop has lately run, and has queued for a core.
func (p *Policy) Apart(now time.Duration, taken int64, running, queueing float64) bool {
	if now < p.at+decideEvery {
		return p.lowRate > 0
	}
	rate := float64(taken-p.taken) / (now - p.at).Seconds()
	p.at = now
	p.taken = taken
	if p.lowRate == 0 && running >= busyShare && rate >= minRate {
		p.lowRate = rate / 2
	}
	if rate >= p.lowRate {
		p.lastBusy = now
	}
	if queueing >= crowdedShare || now > p.lastBusy+linger {
		p.lowRate = 0
	}
	return p.lowRate > 0
}
