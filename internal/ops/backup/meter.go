package backup

import (
	"sync"
	"time"
)

// meter shows progress: when a phase begins, and then once a second.
type meter struct {
	say func(format string, args ...any)

	mu          sync.Mutex
	phase, unit string
	done, total int64
	saidAt      time.Time
}

func (m *meter) begin(phase string, total int64, unit string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.phase = phase
	m.unit = unit
	m.done = 0
	m.total = total
	m.show()
}

func (m *meter) add(n int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += n
	if time.Since(m.saidAt) >= time.Second {
		m.show()
	}
}

func (m *meter) show() {
	m.saidAt = time.Now()
	total := max(m.total, m.done) // clients may have added keys
	m.say("%s: %d of %d %s (%d%%)", m.phase, m.done, total, m.unit, 100*m.done/max(total, 1))
}
