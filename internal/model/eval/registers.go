package eval

import (
	"errors"
	"maps"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Run is what TLCGet and TLCSet can learn from a check, and ask of it.
type Run interface {
	// Fact answers TLCGet for a name such as "stats" or "config". An error completes the sentence "TLCGet(name) ...".
	Fact(name string) (value.Value, error)
	// Exit ends the check early.
	Exit()
}

// ErrNoFact is the answer for a name that a Run does not know.
var ErrNoFact = errors.New("is not supported")

// Config is how a check is run. Walks and Depth are those of a simulation.
type Config struct {
	Deadlock       bool
	Workers, Depth int
	Walks          int64
}

// Value is the answer to TLCGet("config").
func (c Config) Value() value.Value {
	fields := map[string]value.Value{
		"mode": value.String("bfs"), "deadlock": value.Bool(c.Deadlock), "worker": value.Int(int64(c.Workers)),
		"seed": value.String("0"), "fingerprint": value.String("0"), "install": value.String(""),
	}
	if c.Walks > 0 {
		fields["mode"] = value.String("simulate")
		fields["traces"] = value.Int(c.Walks)
		fields["depth"] = value.Int(int64(c.Depth))
	}
	return Record(fields)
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
	} else if m.Run == nil && name == "config" { // before any search, as for the ids of processes
		return Config{Deadlock: m.prog.Design.Model.CheckDeadlock, Workers: 1}.Value()
	} else if m.Run == nil {
		panic(unsupportedf(e, "TLCGet(%q) %v", name, ErrNoFact))
	}
	v, err := m.Run.Fact(name)
	if err != nil {
		panic(unsupportedf(e, "TLCGet(%q) %v", name, err))
	}
	return v
}

// trace compiles TLCExt's Trace: the states up to the current one, each as a record.
func (c Compiler) trace(e *ir.Expr) func() value.Value {
	m, vars := c.m, c.m.prog.Design.Vars
	var current []Code
	for _, v := range vars {
		current = append(current, c.Value(&ir.Expr{Op: ir.OpVar, Pos: e.Pos, Var: v}))
	}
	record := func(get func(i int) value.Value) value.Value {
		fields := map[string]value.Value{}
		for i, v := range vars {
			fields[v.Name] = value.Keep(get(i))
		}
		return Record(fields)
	}
	return func() value.Value {
		m.effect()
		if m.History == nil {
			panic(unsupportedf(e, "Trace can be read only during an exhaustive check"))
		}
		var states []value.Value
		if before := m.Level + c.frame.primes - 1; before > 0 && !c.frame.initial {
			for _, s := range m.History()[:before] {
				states = append(states, record(func(i int) value.Value { return s[i] }))
			}
		}
		return m.arena.Seq(append(states, record(func(i int) value.Value { return current[i].Get() })))
	}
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
