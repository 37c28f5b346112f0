package storesim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"instep/internal/engine/host"
)

// faultsWhenQueued is Run on separate machines. A host whose round trips wait in queues there leaves its epochs,
// and confirms reads by fences however near its peers are. It fails unless hosts go into that state and out of it.
func (s Store) faultsWhenQueued(seed uint64) (report string, _ error) {
	setups := append(slices.Repeat([]setup{{groups: 2}}, 7), setup{groups: busyGroups / 2, pause: 2 * ms})
	changes := map[bool]int{} // by the state that a host went to
	for i, set := range setups {
		isQueued := map[*host.Host]bool{}
		set.isApart = true
		set.smallDisks = set.groups // a disk that cannot hold the state rightly keeps the store from writing
		set.stepped = func(h *host.Host) {
			if now := h.IsQueued(); now != isQueued[h] {
				isQueued[h] = now
				changes[now]++
			}
		}
		result, err := s.runWith(seed*uint64(len(setups))+uint64(i), slog.New(slog.DiscardHandler), set)
		report += fmt.Sprintf("%d answers, %d events, faults %v\n", result.Answered, result.Events, result.Faults)
		if err != nil {
			return report, err
		}
	}
	report += fmt.Sprintf("queues formed %d times, and went %d times\n", changes[true], changes[false])
	if changes[false] == 0 {
		return report, errors.New("no host has had queues that came and went")
	}
	return report, nil
}
