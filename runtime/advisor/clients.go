package advisor

import "time"

// A leader that no client reaches looks idle to itself. Its peers know better: clients that they
// have sent there come back. So a host is stranded once its peers have referred clients to it
// again and again, and no request has come. One request from any client ends the count.
const (
	// Referrals belong together if they are at most referralGap apart.
	referralGap = 2500 * time.Millisecond
	// A host whose steady requests have just stopped is stranded by two referrals that are quickSpan apart.
	// Any other needs three, over slowSpan: somebody who tries a follower by hand moves no leader.
	quickSpan = 400 * time.Millisecond
	slowSpan  = 1500 * time.Millisecond
	// Requests are steady if they came in steadyTicks ticks, with no pause of over a second.
	steadyTicks = 5
	// maxQuiet bounds figures.quiet.
	maxQuiet = 10 * time.Second
	// News of a referral can be this late, so the client may have come already.
	newsDelay = 500 * time.Millisecond
	// doubtFor is how long after the first referral the followers may expect the lead to move.
	doubtFor = 4 * time.Second
)

// series is some referrals that belong together.
type series struct {
	count       int
	first, last time.Duration
}

func (s *series) add(now time.Duration) {
	if !s.goesOn(now) {
		*s = series{first: now}
	}
	s.count++
	s.last = now
}

func (s *series) goesOn(now time.Duration) bool { return s.count > 0 && now <= s.last+referralGap }

// clientWatch finds out whether clients reach this host.
type clientWatch struct {
	requests, visits int64
	heardAt          time.Duration // when a request last came
	steady           int           // ticks with requests, up to then
	missed           series        // referrals since then
	stranded         bool
}

// observe takes the host's counts so far, and whether a peer has referred a client to it since the last tick.
func (w *clientWatch) observe(now time.Duration, requests, visits int64, referred bool) {
	// A visit may be a monitor's, so it counts only once the referrals have ended.
	if visits != w.visits && !w.missed.goesOn(now) {
		w.stranded = false
	}
	w.visits = visits
	if requests != w.requests {
		if now > w.heardAt+time.Second {
			w.steady = 0
		}
		*w = clientWatch{requests: requests, visits: visits, heardAt: now, steady: w.steady + 1}
		return
	}
	if !referred || now < w.heardAt+newsDelay {
		return
	}
	w.missed.add(now)
	w.stranded = w.stranded || w.isEnough(w.missed.count, now)
}

// isEnough reports whether so many referrals, of which the last is now, show that the host is stranded.
func (w *clientWatch) isEnough(referrals int, now time.Duration) bool {
	span := now - w.missed.first
	wasCutOff := w.steady >= steadyTicks && w.missed.first <= w.heardAt+maxQuiet
	return wasCutOff && span >= quickSpan || referrals >= 3 && span >= slowSpan
}

// isMissed reports whether one more referral would move the lead. Its client had then better wait than be sent here again.
func (w *clientWatch) isMissed(now time.Duration) bool {
	return w.missed.goesOn(now) && now < w.missed.first+doubtFor && w.isEnough(w.missed.count+1, now)
}

// quiet is how long no request has come.
func (w *clientWatch) quiet(now time.Duration) time.Duration {
	if w.steady == 0 {
		return maxQuiet
	}
	return min(now-w.heardAt, maxQuiet)
}
