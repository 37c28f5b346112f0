package eval

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file keeps on a step's path only those OpDecidingProbes whose values have a say in the step.

// probedJunction is junction. An operand's probes stay only if no other operand, before or after it, settles the result.
func (m *Machine) probedJunction(tests []func() bool, and bool) func() bool {
	return func() bool {
		start := len(m.path)
		for i, test := range tests {
			own := len(m.path)
			if test() == and {
				continue
			}
			m.path = slices.Delete(m.path, start, own)
			if len(m.path) > start && !m.aside && m.settles(tests[i+1:], and) {
				m.path = m.path[:start]
			}
			return !and
		}
		return and
	}
}

// pastBaseCase is how many calls deeper a recursion is followed into an operand that it skips. Past its base case it may never end.
const pastBaseCase = 64

// settles reports whether the operands that a junction skips would give its result too. One that has no value does not.
func (m *Machine) settles(skipped []func() bool, and bool) bool {
	return len(skipped) > 0 && m.wouldGive(value.True, func() value.Value {
		return value.Bool(slices.ContainsFunc(skipped, func(test func() bool) bool { return test() != and }))
	})
}

// wouldGive reports whether code that a step skips has the value want. It leaves no probe behind.
func (m *Machine) wouldGive(want value.Value, skipped func() value.Value) bool {
	var err *Error
	probes := len(m.path)
	m.aside = true
	if len(m.calls) > 0 {
		m.asideDepth = len(m.calls) + pastBaseCase
	}
	v := m.Try(skipped, &err)
	m.aside = false
	m.asideDepth = 0
	m.path = m.path[:probes]
	return v == want
}

// weighsCases reports whether e is an IF or a CASE with a choice whose conditions have OpDecidingProbes.
func (c Compiler) weighsCases(e *ir.Expr) bool {
	return (e.Op == ir.OpIf || e.Op == ir.OpCase) && len(e.Args) > 2 && c.traits(e)&deciding != 0
}

// probedCases is cases for the operands args of e. If the result is TRUE or FALSE, a condition's probes stay only if
// its other outcome would not give that result too.
func (c Compiler) probedCases(e *ir.Expr, args []*ir.Expr) func() value.Value {
	switch len(args) {
	case 0:
		return func() value.Value { panic(NoCase(e)) }
	case 1:
		return c.Closure(args[0])
	}
	m := c.m
	cond := c.Test(args[0])
	yes := c.Closure(args[1])
	no := c.probedCases(e, args[2:])
	return func() value.Value {
		start := len(m.path)
		taken, skipped := yes, no
		if !cond() {
			taken, skipped = no, yes
		}
		end := len(m.path)
		v := taken()
		if end > start && !m.aside && v.Kind() == value.KindBool && m.wouldGive(v, skipped) {
			m.path = slices.Delete(m.path, start, end)
		}
		return v
	}
}

// takeProbes moves the probes from index start on off the path, to the end of to.
func (m *Machine) takeProbes(start int, to Path) Path {
	for _, hit := range m.path[start:] {
		if !slices.Contains(to, hit) {
			to = append(to, hit)
		}
	}
	m.path = m.path[:start]
	return to
}

func (m *Machine) carriedBy(key any) *Path {
	if m.carried[key] == nil {
		m.carried[key] = new(Path)
	}
	return m.carried[key]
}

// probedCell compiles a name whose value is cached in cell. Each use of it passes the probes that computing it did.
func (m *Machine) probedCell(cell *value.Value, compute func() value.Value) Code {
	carried := m.carriedBy(cell)
	return Closure(func() value.Value {
		if cell.IsNone() {
			if m.aside {
				return compute() // its probes are not weighed, so a later use must not find them
			}
			start := len(m.path)
			*cell = compute()
			*carried = m.takeProbes(start, (*carried)[:0])
		}
		m.path = append(m.path, *carried...)
		return *cell
	})
}

// probedName compiles OpHold or OpRecall.
func (c Compiler) probedName(e *ir.Expr) Code {
	m := c.m
	k := c.Value(e.Args[0])
	carried := m.carriedBy(e.Int)
	return Closure(func() value.Value {
		start := len(m.path)
		v := k.Get()
		switch {
		case m.ahead != nil: // each use has the value written out
		case e.Op == ir.OpHold:
			*carried = m.takeProbes(start, (*carried)[:0])
		default:
			m.path = append(m.path, *carried...)
		}
		return v
	})
}

// probedGuard compiles OpGuard.
func (c Compiler) probedGuard(e *ir.Expr) Code {
	m := c.m
	codes := c.values(e.Args)
	var probes Path
	return Closure(func() value.Value {
		start := len(m.path)
		v := codes[0].Get()
		if m.aside {
			return v
		} else if !value.Equal(v, codes[1].Get()) {
			if m.ahead != nil {
				m.path = m.path[:start]
			}
			return v
		}
		for _, probe := range codes[2:] {
			probe.Get()
		}
		if m.ahead != nil {
			*m.ahead = m.takeProbes(start, *m.ahead)
		} else {
			probes = m.takeProbes(start, probes[:0])
			probes.Hit()
		}
		return v
	})
}

// lookAhead compiles OpLookAhead. It is evaluated in a successor, so what it finds counts once the step there is taken.
func (c Compiler) lookAhead(e *ir.Expr) Code {
	m := c.m
	k := c.Value(e.Args[0])
	var blocked Path
	return Closure(func() value.Value {
		start := len(m.path)
		blocked = blocked[:0]
		m.ahead = &blocked
		v := k.Get()
		m.ahead = nil
		m.path = append(m.path[:start], blocked...)
		return v
	})
}
