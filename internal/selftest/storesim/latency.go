package storesim

import (
	"errors"
	"fmt"
	"time"

	"instep/internal/engine/process/deploy"
)

// offerConnections is how many connections share an offered load.
const offerConnections = 64

// latencies is what an offered load has seen.
type latencies struct {
	reads, writes []time.Duration
	failed        int
}

func (l *latencies) String() string {
	return fmt.Sprintf("reads p50 %v, p99 %v; writes p50 %v, p99 %v; %d failed",
		quantile(l.reads, 0.5), quantile(l.reads, 0.99), quantile(l.writes, 0.5), quantile(l.writes, 0.99), l.failed)
}

// offer sends a node GETs and INCRs of one key at random times, at a rate a second, until stop is called.
func (r *run) offer(to deploy.Node, rate float64, key string, writes float64, seen *latencies) (stop func()) {
	var callers []*caller
	for range offerConnections {
		callers = append(callers, r.newCaller(to.Client))
	}
	stopped := false
	sent := 0
	var send func()
	send = func() {
		if stopped {
			return
		}
		words := []string{"GET", key}
		times := &seen.reads
		if r.Rand.Float64() < writes {
			words = []string{"INCR", key}
			times = &seen.writes
		}
		sent++
		callers[sent%len(callers)].call(words, func(reply string, took time.Duration) {
			if reply == "" || reply[0] == '-' {
				seen.failed++
			}
			*times = append(*times, took)
		})
		r.After(time.Duration(r.Rand.ExpFloat64()/rate*float64(time.Second)), send)
	}
	r.After(4*r.Latency, send)
	return func() { stopped = true }
}

// distantReads fails unless a request on a slow network takes little more than its two round trips: the client's and the leader's.
func (s Store) distantReads(seed uint64) (string, error) {
	const roundTrip = 20 * ms
	r, err := s.startSteady(seed, deploy.NodeLayout, 1, roundTrip)
	if err != nil {
		return "", err
	}
	leader, _ := r.leaderOf(0)
	var seen latencies
	r.offer(leader, 1000, r.newTag(0).name, 0.21, &seen)
	r.Run(3 * time.Second)
	report := fmt.Sprintf("round trip %v: %v\n", roundTrip, &seen)
	if seen.failed > 0 || quantile(append(seen.reads, seen.writes...), 0.5) > roundTrip*22/10 {
		return report, errors.New("p50 is above 2.2 round trips")
	}
	return report, r.Err
}

// burstsOnHotKeys increments one key, at twice the rate for one second in three. It fails if writes queue behind each other.
func (s Store) burstsOnHotKeys(seed uint64) (string, error) {
	const rate = 10000
	r, err := s.startSteady(seed, deploy.NodeLayout, 1, 3*ms/2)
	if err != nil {
		return "", err
	}
	leader, _ := r.leaderOf(0)
	key := r.newTag(0).name
	var seen latencies
	r.offer(leader, rate, key, 0.75, &seen)
	r.Run(time.Second)
	endBurst := r.offer(leader, rate, key, 0.75, &seen)
	r.Run(time.Second)
	endBurst()
	r.Run(time.Second)
	report := fmt.Sprintf("hot key with a burst: %v\n", &seen)
	if seen.failed > 0 || quantile(seen.writes, 0.99) > 10*ms {
		return report, errors.New("the writes' p99 is above 10 ms")
	}
	return report, r.Err
}
