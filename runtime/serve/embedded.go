package serve

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"instep/gateway/jsonport"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/runtime/node"
	"instep/runtime/schema"
)

// Program is what a program that embeds a node brings. Package app is its user.
type Program struct {
	// Resources has its external resources, by name.
	Resources map[string]node.Supplied
	// Idle is called on the loop's thread whenever no step is running. An error stops the node.
	Idle func() error
	Log  *slog.Logger
}

// Embedded is a host of one node that runs in this process. Any goroutine may call its methods.
type Embedded struct {
	server *server
	node   int
	err    error // valid once the server has stopped
}

// Embed starts node id of the cluster in dir. Its JSON ports and channels do not listen: Call reaches them.
func Embed(d *node.Design, dir string, id int, p Program) (*Embedded, error) {
	if err := deploy.RefuseRoot(dir); err != nil {
		return nil, err
	}
	m, err := machine.Open(dir)
	if err == nil {
		err = checkReplicas(d, m)
	}
	if err != nil {
		return nil, err
	} else if id < 0 || id >= len(m.Nodes) {
		return nil, fmt.Errorf("the cluster's nodes are 0 to %d, and there is no node %d", len(m.Nodes)-1, id)
	} else if len(m.NodesOn(m.Nodes[id].Host)) > 1 {
		return nil, fmt.Errorf("node %d shares a process with others; embedding needs the node layout", id)
	}
	host := m.Nodes[id].Host
	if err := m.RequireForgotten(context.Background(), host); err != nil && !m.Running(host) {
		file, _ := m.ConsentToRevival(host)
		return nil, fmt.Errorf("node %d keeps nothing on disk, so it would come back in its initial state, but %w; "+
			"stop all nodes first or, if the design allows that, run \"instep up --revive\" or create the file %s", id, err, file)
	}
	s, err := newServer(d, m, options{id: host}, p.Log)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, embeddedPrints().FlushBriefly)
	s.program = p
	s.callers = map[string]*caller{}
	if err := s.open(context.Background(), nil); err != nil {
		s.close()
		return nil, err
	}
	e := &Embedded{server: s, node: id}
	go func() {
		defer s.close()
		e.err = s.serve()
	}()
	return e, nil
}

// Call sends a request, in the form of package jsonport, to a port or a channel, and waits for the reply.
func (e *Embedded) Call(ctx context.Context, port string, request json.RawMessage) (json.RawMessage, error) {
	c := e.server.callers[port]
	if c == nil {
		return nil, fmt.Errorf("the design has no port or channel %s; it has %v", port, slices.Sorted(maps.Keys(e.server.callers)))
	}
	types := e.server.config.Design.Schema
	body, err := jsonport.Encode(types, c.resource.Read, request)
	if err != nil {
		return nil, fmt.Errorf("the design's %s takes no such request: %w", port, err)
	}
	reply, err := e.server.call(ctx, c, body)
	if err == nil {
		return jsonport.Decode(types, c.resource.Write, reply), nil
	} else if err != errStopped {
		return nil, err
	}
	<-e.server.stopped
	if e.err != nil {
		err = fmt.Errorf("%w: %w", err, e.err)
	}
	return nil, err
}

// Notify wakes the steps that wait for an external resource.
func (e *Embedded) Notify(resource string) error {
	res := slices.IndexFunc(e.server.config.Design.Schema.Resources, func(r schema.Resource) bool { return r.Name == resource })
	if res < 0 {
		return fmt.Errorf("the design has no resource %s", resource)
	}
	return e.server.do(context.Background(), func() { e.server.host.Notify(e.node, res) })
}

// Stop drains the node and stops it. It returns the error that stopped the node, if one did.
func (e *Embedded) Stop() error {
	e.server.stop(false)
	<-e.server.stopped
	return e.err
}
