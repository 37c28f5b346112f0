// Package app runs a node of a compiled design inside a Go program. The program
// is the client of the node's ports and channels, and supplies its external
// resources. The node is recorded and checked like any other.
//
// Values cross as encoding/json has them: a record is a struct or a map, a
// sequence or a set is a slice, and a function is a slice of [key, value] pairs.
// A nil slice or map is an empty one, and a string that is not UTF-8 is an error.
package app

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"

	"instep/runtime/node"
	"instep/runtime/serve"
)

// Node is a running node. Any goroutine may call its methods, but a Resource's methods must not.
type Node struct {
	host *serve.Embedded
}

// Option is a setting of Start.
type Option func(*setup) error

type setup struct {
	serve.Program
	design  *node.Design
	closers []func() error
}

// Log sends the node's messages, and what its design prints, to log. By default they go to slog.Default.
func Log(log *slog.Logger) Option {
	return func(s *setup) error {
		s.Log = log
		return nil
	}
}

// Start recovers and runs a node of the cluster that `instep up` made in dir.
// id is the node's number in `instep status`.
func Start(design *node.Design, dir string, id int, options ...Option) (*Node, error) {
	s := &setup{design: design, Program: serve.Program{Resources: map[string]node.Supplied{}, Log: slog.Default()}}
	for _, option := range options {
		if err := option(s); err != nil {
			return nil, err
		}
	}
	s.Idle = func() (err error) {
		for _, abort := range s.closers {
			err = errors.Join(err, abort())
		}
		return err
	}
	host, err := serve.Embed(design, dir, id, s.Program)
	if err != nil {
		return nil, err
	}
	return &Node{host}, nil
}

// Call sends a request to a port or a channel, which has the name of its variable,
// and stores the answer in the value that reply points to, unless that is nil.
// If ctx ends first, the request may still take effect, but it takes no value from an output.
// Calls that overlap have a connection each.
func (n *Node) Call(ctx context.Context, port string, request, reply any) error {
	text, err := marshal(request)
	if err == nil {
		text, err = n.host.Call(ctx, port, text)
	}
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

// Notify says that a Resource which had nothing to read may have something now.
func (n *Node) Notify(resource string) error { return n.host.Notify(resource) }

// Stop leaves the node's state in a checkpoint, and frees its addresses and folder.
// It returns the error that stopped the node earlier, if one did.
func (n *Node) Stop() error { return n.host.Stop() }
