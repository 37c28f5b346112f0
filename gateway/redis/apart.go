package redis

import "instep/gateway/respio"

// ioredis follows the redirect of each of a pipeline's commands by itself. If it cannot reach the node that is named, it
// sends each to a master of its own choice, and they run in any order. No node knows that another will be reached.
// So only commands whose order does not matter are sent on together, and one that depends on any of those is refused.

const errApart = "ERR the command was not run: its group changed its leader, and this client's library could resend it out of order"

// sentOn is the commands that a pipeline's redirects have sent on to one group.
type sentOn struct {
	writes    map[int]bool // by slot: whether one of them does
	hasAnyKey bool         // one may touch any slot, as a transfer does
}

// resendsApart reports whether the client is such a one, and the cluster does not allow for that. Up to 6.0 it resends a pipeline whole.
func (c *conn) resendsApart() bool {
	return c.isOneOf("ioredis") && c.isAtLeast(6, 1) && c.router.isStrict()
}

// admit adds a command, unless it may depend on one of them.
func (s *sentOn) admit(f *form, slot int) bool {
	hasAnyKey := f.hasAnyKey()
	writes, isShared := s.writes[slot]
	if s.hasAnyKey || hasAnyKey && len(s.writes) > 0 || isShared && (writes || f.writes) {
		return false
	} else if s.writes == nil {
		s.writes = map[int]bool{}
	}
	s.writes[slot], s.hasAnyKey = f.writes, hasAnyKey
	return true
}

// whyNotSentOn is the error for a command that was not admitted.
func whyNotSentOn(f *form) string {
	if f.writes {
		return f.denial(errApart)
	}
	return respio.ErrInterrupted
}
