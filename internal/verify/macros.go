package verify

import (
	"instep/internal/ir"
	"instep/internal/layout"
	"instep/internal/value"
)

type access struct{}

type macros struct{}

func (n *node) noteReads(_ *ir.Step, _ *ir.Read, _ layout.View, read func(value.Value) value.Value) func(value.Value) value.Value {
	return read
}

func (n *node) noteWrites(_ *ir.Step, _ *ir.Write, _ layout.View, write func(index, v value.Value, digest uint64)) func(index, v value.Value, digest uint64) {
	return write
}

func (g *group) checkMacros() {}

func (g *group) doubts() []Gap { return nil }
