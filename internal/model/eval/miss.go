package eval

import (
	"cmp"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// Miss is an assignment or an EXCEPT that changed nothing, because its key was outside the function's domain.
type Miss struct {
	Pos diag.Pos
	// Var and Process are nil for an EXCEPT.
	Var     *ir.Var
	Process *ir.Process
}

// missed gives the function that records a miss, the first time that it is called.
func (m *Machine) missed(miss func() Miss) func() {
	recorded := false
	return func() {
		if !recorded {
			recorded = true
			m.prog.misses.Store(miss(), true)
		}
	}
}

func (m *Machine) missedAssignment(s *ir.Assign) func() {
	return m.missed(func() Miss {
		miss := Miss{Pos: s.Pos, Var: s.Var}
		if m.instance != nil {
			miss.Process = m.instance.process
		}
		return miss
	})
}

// Misses lists those of all machines, in source order.
func (p *Program) Misses() (misses []Miss) {
	for miss := range p.misses.Range {
		misses = append(misses, miss.(Miss))
	}
	slices.SortFunc(misses, func(a, b Miss) int {
		return cmp.Or(cmp.Compare(a.Pos.File, b.Pos.File), cmp.Compare(a.Pos.Line, b.Pos.Line), cmp.Compare(a.Pos.Col, b.Pos.Col))
	})
	return misses
}
