package table

import "sync/atomic"

// A checkpoint's clone lives for a moment, in which a busy table is written all over.
// Copying each page would stop its node for long. So a large table keeps its writes aside
// while its pages are on loan, unless they come to more than a share of it.
const (
	asideFrom  = 4 << 20 // bytes
	asideShare = 4
)

// loan is the pages that one owner had when it was cloned.
type loan struct {
	owner    uint64
	returned atomic.Bool
	overdue  bool // the original has stopped waiting for them
}

// Release says that a clone will not be used again, so that its original need not copy the pages that they share.
func (t Table) Release() {
	if t.state != nil && t.borrowed != nil {
		t.borrowed.returned.Store(true)
	}
}

// reclaim takes back the pages of a clone that has been released.
func (s *state) reclaim() {
	if s.lent == nil || !s.lent.returned.Load() {
		return
	}
	for _, p := range s.pages {
		if p.owner == s.lent.owner {
			p.owner = s.owner
		}
	}
	s.lent = nil
}

// waitsForPages reports whether writes should go aside.
func (s *state) waitsForPages() bool {
	l := s.lent
	return l != nil && !l.overdue && !l.returned.Load() && s.size >= asideFrom && s.aside.Size() < s.size/asideShare
}

// putAside moves the deferred Puts aside.
func (s *state) putAside() {
	for _, p := range s.puts {
		s.aside.Put(p.key, p.value)
	}
	s.forgetPuts()
}

// putBack makes the writes that were kept aside. They come before the deferred Puts.
func (s *state) putBack() {
	aside, later := s.aside, s.puts
	if s.aside, s.puts = (Table{}), nil; s.lent != nil {
		s.lent.overdue = true
	}
	for key, value := range aside.Scan() {
		s.enqueue(key, value)
	}
	s.puts = append(s.puts, later...)
}
