package serve

import (
	"slices"

	"instep/internal/engine/process/deploy"
)

// nodeFailed closes what the host cannot of a node that a failed step has stopped.
// The process stays, for its other nodes and to answer `instep status`. An embedded node ends, with the error.
func (s *server) nodeFailed(n deploy.Node, err error) {
	s.health.fail(n.ID)
	s.channels = slices.DeleteFunc(s.channels, func(c nodeChannel) bool {
		if c.node == n.ID {
			c.Frontend.Shutdown()
		}
		return c.node == n.ID
	})
	if s.callers != nil {
		s.halt = true
		s.failure = err
	}
}
