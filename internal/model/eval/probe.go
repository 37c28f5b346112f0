package eval

import (
	"slices"
	"sync/atomic"

	"instep/internal/front/ir"
)

// OnProbe has m report every evaluation of a probe, in place of Hit. It must come before m compiles anything.
func (m *Machine) OnProbe(report func(number int)) { m.probed = report }

// probe compiles a probe. Once it has been hit, it costs one load, unless it is an OpDecidingProbe.
func (m *Machine) probe(e *ir.Expr) func() bool {
	if m.probed != nil {
		return func() bool {
			m.probed(int(e.Int))
			return true
		}
	}
	shared, _ := m.prog.probes.LoadOrStore(int(e.Int), new(atomic.Bool))
	hit := shared.(*atomic.Bool)
	return func() bool {
		switch {
		case e.Op == ir.OpDecidingProbe: // it decides what else is evaluated, which must depend on the state alone
			m.path = append(m.path, hit)
		case hit.Load() || m.aside:
		case e.Op == ir.OpPathProbe:
			m.path = append(m.path, hit)
		default:
			hit.Store(true)
		}
		return true
	}
}

// Path is the path probes on the way to one successor. The nil Path has none.
type Path []*atomic.Bool

// Path gives those on the way to the successor that is being yielded, if they have not been hit yet.
func (m *Machine) Path() *Path {
	var unhit Path
	for _, hit := range m.path {
		if !hit.Load() && !slices.Contains(unhit, hit) {
			unhit = append(unhit, hit)
		}
	}
	if unhit == nil {
		return nil
	}
	return new(unhit)
}

// Hit says that the step was taken.
func (p *Path) Hit() {
	if p.AllHit() {
		return
	}
	for _, hit := range *p {
		hit.Store(true)
	}
}

// AllHit reports whether Hit would change nothing.
func (p *Path) AllHit() bool {
	return p == nil || !slices.ContainsFunc(*p, func(hit *atomic.Bool) bool { return !hit.Load() })
}

// Hit lists the numbers of the probes that any machine has hit, in order.
func (p *Program) Hit() (numbers []int) {
	for number, hit := range p.probes.Range {
		if hit.(*atomic.Bool).Load() {
			numbers = append(numbers, number.(int))
		}
	}
	slices.Sort(numbers)
	return numbers
}

// IsConstant reports whether e has one value wherever it is evaluated.
func (p *Program) IsConstant(e *ir.Expr) bool {
	s := p.analysis.of(e)
	return s.traits&changeful == 0 && len(s.free) == 0 && e.Op != ir.OpLambda
}
