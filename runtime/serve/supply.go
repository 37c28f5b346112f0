package serve

import (
	"fmt"

	"instep/internal/engine/clients/channel"
	"instep/internal/engine/process/deploy"
	"instep/runtime/node"
)

// nodeChannel is a channel of one of the host's nodes.
type nodeChannel struct {
	*channel.Channel
	node int
}

func isChannel(s node.Settings) bool {
	return s.Protocol == channel.Input || isOutput(s)
}

func isOutput(s node.Settings) bool { return s.Protocol == channel.Output }

// openExternal opens a node's channels, and finds its other external resources.
func (s *server) openExternal(n deploy.Node, supplied map[[2]int]node.Supplied) (err error) {
	d := s.config.Design
	for res, r := range d.Schema.Resources {
		if given, ok := s.program.Resources[r.Name]; ok {
			supplied[[2]int{n.ID, res}] = given
		} else if supplied[[2]int{n.ID, res}] == nil {
			supplied[[2]int{n.ID, res}] = absent{s, r.Name}
		}
		if !isChannel(d.Settings[res]) {
			continue
		}
		c := channel.New(d, res)
		if c.Frontend, err = s.openJSON(n, res, c.Port); err != nil {
			return err
		}
		s.closers = append(s.closers, c.Frontend.Shutdown)
		s.channels = append(s.channels, nodeChannel{c, n.ID})
		for _, end := range c.Resources {
			supplied[[2]int{n.ID, end}] = c
		}
	}
	return nil
}

func (s *server) pumpChannels() {
	for _, c := range s.channels {
		if c.Pump(s.config.Net.Now()) {
			s.host.Notify(c.node, c.Resources[0])
		}
	}
}

// absent stands for an external resource that this program lacks. The host stops if a node uses it.
type absent struct {
	server *server
	name   string
}

func (a absent) Write([]byte) {
	a.server.halt = true
	a.server.failure = fmt.Errorf("%s is an external resource, which this program does not supply", a.name)
}

func (a absent) Peek(int) (string, bool) {
	a.Write(nil)
	return "", false
}

func (absent) Consume() bool { return false }

func (absent) Full() bool { return false }

func (absent) Wrote(int) bool { return true }
