package host

import (
	"slices"
	"sync"
	"sync/atomic"

	"instep/internal/engine/process/lever"
)

// Several loops share a host's links and log. They turn in step, since only then can one packet serve them all.
// Each takes the next of the turn's nodes that none has taken, and the first loop then records and sends for all.

// nodesPerLoop is the fewest nodes of a turn that are worth waking another loop for.
const nodesPerLoop = 2

var secondLoop, thirdLoop = lever.New("second-loop", false), lever.New("third-loop", false)

// runNodes has the turn's nodes take their steps, and gives each one's error.
func (h *Host) runNodes() []error {
	turn := h.turn
	errs := make([]error, len(turn))
	var next atomic.Int32
	var running sync.WaitGroup
	running.Add(len(turn))
	loop := func() {
		for i := int(next.Add(1)) - 1; i < len(turn); i = int(next.Add(1)) - 1 {
			errs[i] = turn[i].Run(h.now)
			running.Done()
		}
	}
	// Steps reach the links through a reliable or a supplied resource.
	mayShare := turn[0].reliable == nil && !slices.Contains(turn[0].kinds, toSupplied)
	for i, other := range []lever.Lever{secondLoop, thirdLoop} {
		if mayShare && other.On() && len(turn) >= (i+2)*nodesPerLoop {
			go loop()
		}
	}
	loop()
	running.Wait()
	return errs
}
