package app

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"instep/runtime/node"
	"instep/runtime/schema"
	"instep/runtime/serve"
	"instep/runtime/wire"
)

// counter yields 1, 2, 3, ... and lists its calls.
type counter struct {
	taken, reserved int
	calls           []string
}

func (c *counter) Read() (float64, bool) {
	c.reserved++
	c.calls = append(c.calls, fmt.Sprint("read ", c.taken+c.reserved))
	return float64(c.taken + c.reserved), true
}

func (c *counter) Commit() {
	c.taken, c.reserved, c.calls = c.taken+1, c.reserved-1, append(c.calls, "commit")
}

func (c *counter) Abort() { c.reserved, c.calls = 0, append(c.calls, "abort") }

func (c *counter) Write(v float64) error {
	if c.calls = append(c.calls, fmt.Sprint("write ", v)); v < 0 {
		return errors.New("negative")
	}
	return nil
}

func supply(name string, kind schema.Kind, c *counter) (*setup, error) {
	t := &schema.Type{Kind: kind}
	d := &node.Design{Schema: &schema.Schema{Resources: []schema.Resource{{Name: "numbers", Kind: "external", Read: t, Write: t}}}, Settings: []node.Settings{{}}}
	s := &setup{design: d, Program: serve.Program{Resources: map[string]node.Supplied{}}}
	return s, Supply(name, c)(s)
}

func TestEachReadIsCommittedOrAborted(t *testing.T) {
	c := new(counter)
	s, _ := supply("numbers", schema.Int, c)
	r := s.Resources["numbers"]
	r.Peek(0)
	r.Peek(1)
	r.Peek(0) // the step tries another branch, which reads once
	r.Consume()
	r.Write(wire.AppendInt(nil, 7))
	value, _ := r.Peek(0)
	if err := s.closers[0](); err != nil || value != string(wire.AppendInt(nil, 2)) {
		t.Errorf("after the abort it read %q: %v", value, err)
	}
	if got, want := strings.Join(c.calls, ", "), "read 1, read 2, commit, abort, write 7, read 2, abort"; got != want {
		t.Errorf("the calls were %s", got)
	}
}

func TestAResourcesMistakesStopTheNode(t *testing.T) {
	if _, err := supply("nubmers", schema.Int, new(counter)); err == nil {
		t.Error("an unknown name was taken")
	}
	s, _ := supply("numbers", schema.Bool, new(counter))
	if _, ok := s.Resources["numbers"].Peek(0); ok || s.closers[0]() == nil {
		t.Error("a value of another type was read")
	}
	s, _ = supply("numbers", schema.Int, new(counter))
	if s.Resources["numbers"].Write(wire.AppendInt(nil, -1)); s.closers[0]() == nil || !s.Resources["numbers"].Full() {
		t.Error("a failed write went unnoticed")
	}
}

func TestEachCommittedWriteIsHandedOver(t *testing.T) {
	c := new(counter)
	s, _ := supply("numbers", schema.Int, c)
	r := s.Resources["numbers"]
	if !r.Wrote(0) {
		t.Error("later steps may run before the write")
	}
	r.Write(wire.AppendInt(nil, -1))
	r.Write(wire.AppendInt(nil, 2))
	if got := strings.Join(c.calls, ", "); got != "write -1, write 2" || s.closers[0]() == nil {
		t.Errorf("the calls were %s, and the error is %v", got, s.closers[0]())
	}
}
