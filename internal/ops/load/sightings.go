package load

import (
	"sync"
	"sync/atomic"
	"time"
)

// Other loads' stamps are on other clocks, so they do not show whether a value is old. But each write takes effect once.
// A value that was read before one of this load's writes was sent can therefore never follow that write.

// keptSightings is how many keys' sightings are remembered. Popular keys have low numbers, so they do not displace each other.
const keptSightings = 1 << 20

// sighting says that another load's write had taken effect by some time on this load's clock.
type sighting struct {
	write
	writer uint32
	by     time.Duration
}

type sightings struct {
	last func() []atomic.Pointer[sighting]
	now  func() time.Duration
}

func newSightings(keys int, now func() time.Duration) sightings {
	return sightings{now: now, last: sync.OnceValue(func() []atomic.Pointer[sighting] {
		return make([]atomic.Pointer[sighting], min(keys, keptSightings))
	})}
}

// note records that a read has given a writer's write, and gives the time of the first read that is known to have.
func (s sightings) note(w write, writer uint32) time.Duration {
	last := s.last()
	slot := &last[int(w.key)%len(last)]
	seen := slot.Load()
	if seen == nil || seen.write != w || seen.writer != writer {
		seen = &sighting{w, writer, s.now()}
		slot.Store(seen)
	}
	return seen.by
}
