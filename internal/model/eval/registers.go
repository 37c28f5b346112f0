package eval

import (
	"maps"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Run is what TLCGet and TLCSet can learn from a check, and ask of it.
type Run interface {
	// Fact answers TLCGet for a name such as "stats" or "config".
	Fact(name string) (v value.Value, known bool)
	// Exit ends the check early.
	Exit()
}

// Registers holds what TLCSet has stored, by the digest of its key. As in TLC, each worker has its own.
type Registers map[uint64]value.Value

// Clone copies r.
func (r Registers) Clone() Registers { return maps.Clone(r) }

// isRegister reports whether a key of TLCGet or TLCSet names a register, and not a fact.
func isRegister(key value.Value) bool {
	return key.Kind() != value.KindString || strings.HasPrefix(key.Text(), "s:")
}

// get compiles TLCGet(key) or, with a second argument, TLCGetOrDefault.
func (c Compiler) get(e *ir.Expr) func() value.Value {
	m, args := c.m, c.values(e.Args)
	return func() value.Value {
		m.effect()
		key := args[0].Get()
		if v, ok := m.Registers[key.Digest()]; ok {
			return v
		} else if !isRegister(key) {
			return c.fact(e, key.Text())
		} else if len(args) > 1 {
			return args[1].Get()
		}
		panic(Errorf(e.Pos, "TLCGet(%v) has no value", key))
	}
}

func (c Compiler) fact(e *ir.Expr, name string) value.Value {
	m := c.m
	if name == "level" && c.frame.initial && c.frame.primes == 0 {
		return value.Int(0) // in the initial predicate
	} else if name == "level" {
		return value.Int(int64(m.Level + c.frame.primes))
	} else if strings.HasPrefix(name, "-D") { // a property of Java's that is not set
		return value.String(name)
	} else if m.Run != nil {
		if v, known := m.Run.Fact(name); known {
			return v
		}
	}
	panic(unsupportedf(e, "TLCGet(%q) is not supported", name))
}

// put compiles TLCSet(key, v).
func (c Compiler) put(e *ir.Expr) func() value.Value {
	m, args := c.m, c.values(e.Args)
	return func() value.Value {
		m.effect()
		key := args[0].Get()
		v := args[1].Get()
		if isRegister(key) {
			m.Registers[key.Digest()] = value.Keep(v)
		} else if key.Text() == "exit" && v == value.True && m.Run != nil {
			m.Run.Exit()
		}
		return value.True
	}
}
