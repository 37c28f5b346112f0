package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

func expected(e *ir.Expr, what string, v value.Value) *Error {
	return errorf(e.Pos, "expected %s, but the value is %v", what, v)
}

func asBool(e *ir.Expr, v value.Value) bool {
	if v != value.True && v != value.False {
		panic(expected(e, "a boolean", v))
	}
	return v.Bool()
}

func asInt(e *ir.Expr, v value.Value) int64 {
	if !v.IsInt() {
		mismatch(e, value.KindInt, v)
	}
	return v.Int()
}

var kindNames = map[value.Kind]string{
	value.KindInt: "an integer", value.KindString: "a string", value.KindSeq: "a sequence",
	value.KindSet: "a set", value.KindFunc: "a function",
}

//go:noinline
func mismatch(e *ir.Expr, k value.Kind, v value.Value) { panic(expected(e, kindNames[k], v)) }

// as checks that v, the value of e, is a string, a sequence or a set.
func as(k value.Kind, e *ir.Expr, v value.Value) value.Value {
	if v.Kind() != k {
		return convert(k, e, v)
	}
	return v
}

func convert(k value.Kind, e *ir.Expr, v value.Value) value.Value {
	if v.Plain().Kind() != k {
		mismatch(e, k, v)
	}
	return v.Plain()
}

func asFunc(e *ir.Expr, v value.Value) value.Value {
	if !v.IsFunc() {
		mismatch(e, value.KindFunc, v)
	}
	return v
}

// value compiles e.
func (c scope) value(e *ir.Expr) code {
	if e == c.frame.index {
		return code{slot: &c.frame.key}
	}
	switch e.Op {
	case ir.OpBool:
		return fixed(value.Bool(e.Int != 0))
	case ir.OpInt:
		return fixed(value.Int(e.Int))
	case ir.OpString:
		return fixed(value.Symbol(e.Str))
	case ir.OpModelValue:
		return fixed(value.Model(e.Str))
	}
	if t := c.traits(e); t&changeful == 0 {
		return c.constant(e, t)
	}
	return c.compute(e)
}

func (c scope) values(es []*ir.Expr) []code {
	codes := make([]code, len(es))
	for i, e := range es {
		codes[i] = c.value(e)
	}
	return codes
}

func (c scope) closure(e *ir.Expr) func() value.Value {
	k := c.value(e)
	if k.slot == nil {
		return k.run
	}
	return func() value.Value { return *k.slot }
}

// lazily is value, but it evaluates nothing while compiling e itself.
func (c scope) lazily(e *ir.Expr) code {
	if t := c.traits(e); t&changeful == 0 {
		return c.constant(e, t|costly)
	}
	return c.value(e)
}

// constant compiles an expression that has one value. Cheap ones are evaluated now.
func (c scope) constant(e *ir.Expr, t traits) code {
	shared := len(c.m.prog.analysis.of(e).free) == 0
	if v, ok := c.m.prog.constants.Load(e); ok {
		return fixed(v.(value.Value))
	}
	v := value.None
	run := func() value.Value {
		if v.IsNone() {
			k := c.compute(e)
			v = value.Keep(k.get())
			if shared {
				first, _ := c.m.prog.constants.LoadOrStore(e, v)
				v = first.(value.Value)
			}
		}
		return v
	}
	if t&costly != 0 {
		return closure(run)
	}
	var err *Error
	c.m.try(run, &err)
	if err != nil {
		return failing(err)
	}
	return fixed(v)
}

func (c scope) compute(e *ir.Expr) code {
	if e.Op == ir.OpBound || e.Op == ir.OpApply {
		if k, ok := c.place(e); ok {
			return k
		}
	}
	switch e.Op {
	case ir.OpVar, ir.OpOwn:
		return c.variable(e)
	case ir.OpFlushed:
		if c.frame.node != nil {
			return c.frame.node.flushed(e.Args[0])
		}
		return c.value(e.Args[0])
	case ir.OpPrime:
		return c.prime().value(e.Args[0])
	case ir.OpBound, ir.OpCall, ir.OpLet:
		return c.name(e)
	case ir.OpIf, ir.OpCase:
		if cond := c.decided(e); cond != nil {
			return c.value(cond)
		} else if args := c.liveArms(e); len(args) == 1 {
			return c.value(args[0])
		}
		return closure(cases(c, e, scope.closure))
	case ir.OpApply:
		if k, ok := c.applyDefinition(e); ok {
			return k
		} else if k, ok := c.applyWatched(e); ok {
			return k
		}
		return apply(e, c.value(e.Args[0]), c.value(e.Args[1]))
	}
	for _, compile := range []func(scope, *ir.Expr) func() value.Value{
		scope.copying, scope.function, scope.set, scope.arithmetic, scope.sequence, scope.tlc, scope.instep, scope.native,
	} {
		if run := compile(c, e); run != nil {
			return closure(run)
		}
	}
	if test := c.logic(e); test != nil {
		return closure(func() value.Value { return value.Bool(test()) })
	}
	return failing(errorf(e.Pos, "a temporal formula has no value in a state"))
}

func (c scope) variable(e *ir.Expr) code {
	f := c.frame
	if f.node != nil {
		return f.node.variable(e)
	} else if f.cur == nil {
		return failing(errorf(e.Pos, "the variable %s has no value here", e.Var.Name))
	}
	slot := &f.cur[e.Var.Index]
	whole := code{slot: slot}
	if f.initial {
		whole = closure(func() value.Value {
			if slot.IsNone() {
				panic(errorf(e.Pos, "%s is used before it has a value", e.Var.Name))
			}
			return *slot
		})
	}
	if e.Op == ir.OpOwn {
		return c.m.touching(e.Var, f.self, apply(e, whole, fixed(f.self)))
	}
	return c.m.touching(e.Var, value.None, whole)
}

// decided is the arm that an IF takes if its condition is constant, or nil.
func (c scope) decided(e *ir.Expr) *ir.Expr {
	if e.Op == ir.OpIf && c.traits(e.Args[0])&changeful == 0 {
		if k := c.value(e.Args[0]); k.fixed && *k.slot == value.True {
			return e.Args[1]
		} else if k.fixed && *k.slot == value.False {
			return e.Args[2]
		}
	}
	return nil
}

// cases compiles an IF or a CASE.
func cases[T any](c scope, e *ir.Expr, compile func(scope, *ir.Expr) func() T) func() T {
	args := c.liveArms(e)
	if len(args) == 1 {
		return compile(c, args[0])
	} else if len(args) == 3 {
		cond := c.test(args[0])
		yes := compile(c, args[1])
		no := compile(c, args[2])
		return func() T {
			if cond() {
				return yes()
			}
			return no()
		}
	}
	var conds []func() bool
	var arms []func() T
	for i := 0; i+1 < len(args); i += 2 {
		conds, arms = append(conds, c.test(args[i])), append(arms, compile(c, args[i+1]))
	}
	other := func() T { panic(noCase(e)) }
	if len(args)%2 == 1 {
		other = compile(c, args[len(args)-1])
	}
	return func() T {
		for i, cond := range conds {
			if cond() {
				return arms[i]()
			}
		}
		return other()
	}
}

func noCase(e *ir.Expr) *Error { return errorf(e.Pos, "no condition of this CASE is true") }

func outside(e *ir.Expr, f, key value.Value) *Error {
	if !f.IsFunc() {
		return errorf(e.Pos, "cannot apply %v to %v: it is not a function", f, key)
	}
	return errorf(e.Pos, "%v is not in the domain of %v", key, f)
}

func lookup(e *ir.Expr, f, key value.Value) value.Value {
	if f.IsFunc() {
		if v, ok := f.Get(key); ok {
			return v
		}
	}
	panic(outside(e, f, key))
}

// apply compiles f[key].
func apply(e *ir.Expr, f, key code) code {
	if !key.fixed {
		return closure(func() value.Value {
			fv := f.get()
			k := key.get()
			if fv.Kind() == value.KindSeq && k.IsInt() && uint64(k.Int()-1) < uint64(fv.Len()) {
				return fv.Items()[k.Int()-1]
			}
			return lookup(e, fv, k)
		})
	}
	k := *key.slot
	place := 0
	search := func(fv value.Value) value.Value {
		if fv.Kind() == value.KindFunc {
			if i := fv.Index(k); i >= 0 {
				place = i
				return fv.Items()[i]
			}
		}
		return lookup(e, fv, k)
	}
	if k.IsInt() && k.Int() > 0 {
		i := int(k.Int() - 1)
		return closure(func() value.Value {
			fv := f.get()
			if fv.Kind() == value.KindSeq && i < fv.Len() {
				return fv.Items()[i]
			} else if v, ok := fv.At(place, k); ok {
				return v
			}
			return search(fv)
		})
	}
	return closure(func() value.Value {
		fv := f.get()
		if v, ok := fv.At(place, k); ok {
			return v
		}
		return search(fv)
	})
}

// function compiles the operators that make functions and take them apart.
func (c scope) function(e *ir.Expr) func() value.Value {
	a := c.m.arena
	switch e.Op {
	case ir.OpTuple:
		parts := c.values(e.Args)
		return func() value.Value {
			v, items := a.NewSeq(len(parts))
			for i := range items {
				items[i] = parts[i].get()
			}
			return v
		}
	case ir.OpRecord:
		parts := c.values(e.Args)
		shape := value.Shape(e.Names...)
		return func() value.Value {
			v, items := a.NewRecord(shape)
			for i := range items {
				items[i] = parts[i].get()
			}
			return v
		}
	case ir.OpFunc:
		in, pattern := c.patterns(e.Binders)
		domain := c.domain(e)
		body := in.value(e.Args[0])
		return func() value.Value {
			keys := domain()
			v, items := a.NewFunc(keys)
			for i, key := range keys.Items() {
				pattern.bind(key)
				items[i] = body.get()
			}
			return v
		}
	case ir.OpExcept:
		in, at := c.withSlot(e.Bound)
		f, change := c.value(e.Args[0]), c.except(e, c.values(e.Args[2:]), at, in.value(e.Args[1]), c.m.missed(func() Miss { return Miss{Pos: e.Pos} }))
		return func() value.Value { return change(f.get()) }
	case ir.OpDomain:
		f := c.value(e.Args[0])
		return func() value.Value { return a.Domain(asFunc(e.Args[0], f.get())) }
	case ir.OpPair:
		key := c.value(e.Args[0])
		v := c.value(e.Args[1])
		return func() value.Value { return a.Put(value.EmptySeq, key.get(), v.get()) }
	case ir.OpMerge:
		g := c.value(e.Args[1])
		if pair := e.Args[0]; pair.Op == ir.OpPair {
			key := c.value(pair.Args[0])
			v := c.value(pair.Args[1])
			return func() value.Value { return a.Put(asFunc(e.Args[1], g.get()), key.get(), v.get()) }
		}
		f := c.value(e.Args[0])
		return func() value.Value { return a.Merge(asFunc(e.Args[0], f.get()), asFunc(e.Args[1], g.get())) }
	}
	return nil
}

// except compiles the change of a function at path to v, which finds the old value in at.
// A path that leaves a domain calls missed, and changes nothing.
func (c scope) except(e *ir.Expr, path []code, at *value.Value, v code, missed func()) func(value.Value) value.Value {
	key, a, shares := path[0], c.m.arena, c.shares(e)
	rest := func(old value.Value) value.Value {
		*at = old
		return v.get()
	}
	if len(path) > 1 {
		rest = c.except(e, path[1:], at, v, missed)
	}
	return func(f value.Value) value.Value {
		if !f.IsFunc() {
			panic(errorf(e.Pos, "cannot change %v at %v: it is not a function", f, key.get()))
		}
		if shares && worthSharing(f, 1) {
			return exceptLarge(a, f, key.get(), rest)
		}
		f = f.Plain()
		i := f.Index(key.get())
		if i < 0 {
			missed()
			return f
		}
		return a.Replace(f, i, rest(f.Items()[i]))
	}
}

// domain compiles the domain of a function constructor.
func (c scope) domain(f *ir.Expr) func() value.Value {
	e := domainOf(f)
	k := c.value(e)
	return func() value.Value { return as(value.KindSet, e, k.get()) }
}

func domainOf(f *ir.Expr) *ir.Expr {
	if len(f.Binders) == 1 {
		return f.Binders[0].Set
	}
	product := &ir.Expr{Op: ir.OpProduct, Pos: f.Pos}
	for _, b := range f.Binders {
		product.Args = append(product.Args, b.Set)
	}
	return product
}

// applyConstructor compiles [x \in S |-> body][keys[0]][keys[1]]..., where body is such a constructor for each key but the last.
func (c scope) applyConstructor(f *ir.Expr, keys ...code) code {
	return closure(applied(c, f, keys[0], func(in scope, body *ir.Expr) func() value.Value {
		if len(keys) > 1 {
			return in.applyConstructor(body, keys[1:]...).run
		}
		k := in.lazily(body)
		return func() value.Value { return k.get() }
	}))
}

// applied compiles the body of the constructor f, with its names bound to key.
func applied[T any](c scope, f *ir.Expr, key code, compile func(scope, *ir.Expr) func() T) func() T {
	in, pattern := c.patterns(f.Binders)
	has := c.member(domainOf(f))
	body := compile(in, f.Args[0])
	return func() T {
		k := key.get()
		if !has(k) {
			panic(errorf(f.Pos, "%v is not in the domain of this function", k))
		}
		pattern.bind(k)
		return body()
	}
}

// pattern is a name, or a tuple of patterns.
type pattern struct {
	slot  *value.Value
	parts []pattern
	set   *ir.Expr
}

func (p *pattern) bind(v value.Value) {
	if p.slot != nil {
		*p.slot = v
	} else {
		p.split(v)
	}
}

func (p *pattern) split(v value.Value) {
	if v.Kind() != value.KindSeq || v.Len() != len(p.parts) {
		panic(errorf(p.set.Pos, "%v is not a tuple of %d", v, len(p.parts)))
	}
	for i, x := range v.Items() {
		p.parts[i].bind(x)
	}
}

func (c scope) pattern(b ir.Binder) (scope, pattern) {
	parts := make([]pattern, len(b.Names))
	for i, name := range b.Names {
		c, parts[i].slot = c.withSlot(name)
	}
	if !b.Tuple {
		return c, parts[0]
	}
	return c, pattern{parts: parts, set: b.Set}
}

// patterns binds the names of a function constructor to one key.
func (c scope) patterns(binders []ir.Binder) (scope, pattern) {
	parts := make([]pattern, len(binders))
	for i, b := range binders {
		c, parts[i] = c.pattern(b)
	}
	if len(parts) == 1 {
		return c, parts[0]
	}
	return c, pattern{parts: parts, set: binders[0].Set}
}
