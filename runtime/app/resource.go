package app

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"instep/gateway/jsonport"
	"instep/runtime/schema"
)

// Resource is an external resource whose values are of type T. The node's one
// thread calls its methods, so they must not block.
//
// A step may read and then meet a false guard. So a read only reserves a value,
// and each reserved value gets a Commit or an Abort.
type Resource[T any] interface {
	// Read reserves the next value. If there is none, the step sleeps until Node.Notify.
	Read() (value T, ok bool)
	// Commit says that a step has taken the oldest reserved value for good.
	Commit()
	// Abort gives back all values that are still reserved.
	Abort()
	// Write gets what a step wrote, once that step is committed and recorded.
	// No later step runs before then. An error stops the node, once that step's other writes are done.
	Write(value T) error
}

// Supply makes r the resource behind the variable name, whose kind in instep.toml is "external".
func Supply[T any](name string, r Resource[T]) Option {
	return func(s *setup) error {
		all := s.design.Schema.Resources
		res := slices.IndexFunc(all, func(r schema.Resource) bool { return r.Name == name && r.Kind == "external" })
		if res < 0 || s.design.Settings[res].Protocol != "" {
			return fmt.Errorf("the design has no external resource %s", name)
		}
		a := &adapter[T]{user: r, schema: s.design.Schema, resource: all[res]}
		s.Resources[name] = a
		s.closers = append(s.closers, a.abortReads)
		return nil
	}
}

// adapter makes a node.Supplied of a Resource. A step that tries another branch
// reads the same values again, so it keeps them until no step is running.
type adapter[T any] struct {
	user     Resource[T]
	schema   *schema.Schema
	resource schema.Resource
	reserved []string
	err      error
}

func (a *adapter[T]) Peek(skip int) (string, bool) {
	if skip == len(a.reserved) && a.err == nil {
		if value, ok := a.user.Read(); ok {
			a.reserve(value)
		}
	}
	if skip >= len(a.reserved) || a.err != nil {
		return "", false
	}
	return a.reserved[skip], true
}

func (a *adapter[T]) reserve(value T) {
	var body string
	text, err := marshal(value)
	if err == nil {
		body, err = jsonport.Encode(a.schema, a.resource.Read, text)
	}
	a.reserved = append(a.reserved, body)
	a.err = err
}

func (a *adapter[T]) Consume() bool {
	a.reserved = a.reserved[1:]
	a.user.Commit()
	return true
}

// Wrote ends the node's turn, so that no later step takes a value for good if this write fails.
func (a *adapter[T]) Wrote(int) bool { return true }

// Write hands the value over even after an error, since its step has committed.
func (a *adapter[T]) Write(body []byte) {
	_ = a.abortReads() // the node asks for the error when the turn is over
	var value T
	text := jsonport.Decode(a.schema, a.resource.Write, string(body))
	err := json.Unmarshal(text, &value)
	if err == nil {
		err = a.user.Write(value)
	} else {
		err = fmt.Errorf("a step wrote %s: %w", text, err)
	}
	a.err = errors.Join(a.err, err)
}

func (a *adapter[T]) Full() bool { return a.err != nil }

// abortReads aborts the reads that no step has committed, and gives the resource's errors.
func (a *adapter[T]) abortReads() error {
	if len(a.reserved) > 0 {
		a.reserved = nil
		a.user.Abort()
	}
	if a.err != nil {
		return fmt.Errorf("resource %s: %w", a.resource.Name, a.err)
	}
	return nil
}
