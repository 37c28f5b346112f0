package storesim

import (
	"errors"
	"fmt"
	"log/slog"

	"instep/internal/engine/host"
)

// faultsWhenQueued is Run on separate machines. A host whose round trips wait in queues there leaves its epochs,
// and confirms reads by fences however near its peers are. It goes on until some host has also left that state.
func (s Store) faultsWhenQueued(seed uint64) (report string, _ error) {
	const leastRuns, mostRuns = 8, 40
	changes := map[bool]int{} // by the state that a host went to
	for i := uint64(0); i < leastRuns || changes[false] == 0; i++ {
		if i == mostRuns {
			return report, errors.New("no host has had queues that came and went")
		}
		set := setup{groups: 2}
		if i == 0 {
			// One small disk cannot hold ten checkpoints, since each has the design's schema.
			set = setup{groups: busyGroups / 2, pause: 2 * ms, smallDisks: 3}
		}
		isQueued := map[*host.Host]bool{}
		set.isApart = true
		set.stepped = func(h *host.Host) {
			if now := h.IsQueued(); now != isQueued[h] {
				isQueued[h] = now
				changes[now]++
			}
		}
		result, err := s.runWith(seed*mostRuns+i, slog.New(slog.DiscardHandler), set)
		report += fmt.Sprintf("%d answers, %d events, faults %v\n", result.Answered, result.Events, result.Faults)
		if err != nil {
			return report, err
		}
	}
	report += fmt.Sprintf("queues formed %d times, and went %d times\n", changes[true], changes[false])
	return report, nil
}
