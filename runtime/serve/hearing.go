package serve

import (
	"context"
	"fmt"
)

// This file is the host's side of freshness.Hearing.

// openHearing follows the boot.
func (s *server) openHearing() error {
	s.hearing.Wake = s.config.Net.Wake
	s.hearing.Object = func(err error) {
		go func() { _ = s.do(context.Background(), func() { s.halt, s.failure = true, err }) }() // or it has stopped anyway
	}
	if s.hearing.Comparison == nil {
		return nil
	}
	return s.hearing.Comparison.Forgo()
}

// isHeard reports whether the outputs of a flush may leave. A peer's life is stored first, since they may rest on what that has said.
func (s *server) isHeard(position int64) bool {
	return s.lives.IsStored() && s.hearing.Covers(position)
}

// whyUnheard is empty unless outputs have long waited for a referee. It lets them go once the operator consents.
func (s *server) whyUnheard() string {
	if s.host.UnheardFor() < hungAfter {
		s.unheardAt = 0
		return ""
	} else if !s.lives.IsStored() {
		return "it confirms nothing until it has stored on which computers its peers run; make room on its disk"
	} else if s.unheardAt == 0 {
		s.unheardAt = s.config.Net.Now()
	}
	file, isGiven := s.machine.ConsentTo(s.config.Host, fmt.Sprint("unheard", s.started, s.unheardAt))
	if isGiven {
		s.hearing.Waive()
		return ""
	}
	return "it confirms nothing until it reaches more of its referees; to accept that an old copy of its disk could count later, create the file " + file
}
