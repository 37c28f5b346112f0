package advisor

import "time"

// A leader that no client reaches looks idle to itself. Its peers know better: clients that they
// have sent there come back. So a host is stranded once its peers have referred clients to it
// again and again, and no request has come. One request from any client ends the count.
// It is also stranded if its last client does not answer a probe, while peers go on hearing from clients.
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

// clientSigns is what a host knows of clients in one tick.
type clientSigns struct {
	requests, visits, misses int64         // its counts so far; see hints.Referrals
	referred                 bool          // a peer has referred a client to it since the last tick
	elsewhereAt              time.Duration // when a peer last told of a client
}

// clientWatch finds out whether clients reach this host.
type clientWatch struct {
	before   clientSigns
	heardAt  time.Duration // when a request last came
	steady   int           // ticks with requests, up to then
	missed   series        // referrals since then
	lostAt   time.Duration // when a probe was last unanswered since then, or 0
	stranded bool
}

func (w *clientWatch) observe(now time.Duration, signs clientSigns) {
	before := w.before
	w.before = signs
	if signs.requests != before.requests {
		if now > w.heardAt+time.Second {
			w.steady = 0
		}
		*w = clientWatch{before: signs, heardAt: now, steady: w.steady + 1}
		return
	}
	if signs.misses != before.misses {
		w.lostAt = now
		w.stranded = w.stranded || signs.elsewhereAt > max(w.heardAt+2*newsDelay, now-referralGap)
	}
	// A visit may be a monitor's, so it counts only once the signs of trouble have ended.
	if signs.visits != before.visits && !w.missed.goesOn(now) && now > w.lostAt+referralGap {
		w.stranded = false
	}
	if !signs.referred || now < w.heardAt+newsDelay {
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
