package load

import "time"

// A burst is the first burstLength of every burstEvery on the wall clock, so that the machines of one load have theirs together.
const (
	burstLength = time.Second
	burstEvery  = 5 * time.Second
)

// rateFactor is what the rate of a load with bursts is multiplied by at a time.
func (s *Shape) rateFactor(at time.Time) float64 {
	if time.Duration(at.UnixNano())%burstEvery >= burstLength {
		return 1
	}
	return s.Burst
}

// meanRateFactor is the mean of rateFactor over a long time.
func (s *Shape) meanRateFactor() float64 {
	return 1 + max(s.Burst-1, 0)*float64(burstLength)/float64(burstEvery)
}
