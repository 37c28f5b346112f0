package eval

import (
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

func expected(e *ir.Expr, what string, v value.Value) *Error {
	return Errorf(e.Pos, "expected %s, but the value is %v", what, v)
}

// AsBool checks that v, the value of e, is a boolean.
func AsBool(e *ir.Expr, v value.Value) bool {
	if v != value.True && v != value.False {
		panic(expected(e, "a boolean", v))
	}
	return v.Bool()
}

// AsInt checks that v, the value of e, is an integer.
func AsInt(e *ir.Expr, v value.Value) int64 {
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

// As checks that v, the value of e, is a string, a sequence or a set.
func As(k value.Kind, e *ir.Expr, v value.Value) value.Value {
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

// AsFunc checks that v, the value of e, is a function or a sequence.
func AsFunc(e *ir.Expr, v value.Value) value.Value {
	if !v.IsFunc() {
		mismatch(e, value.KindFunc, v)
	}
	return v
}

// Value compiles e.
func (c Compiler) Value(e *ir.Expr) Code {
	if e == c.frame.index {
		return Code{Slot: &c.frame.key}
	}
	switch e.Op {
	case ir.OpBool:
		return Fixed(value.Bool(e.Int != 0))
	case ir.OpInt:
		return Fixed(value.Int(e.Int))
	case ir.OpString:
		return Fixed(value.Symbol(e.Str))
	case ir.OpModelValue:
		return Fixed(value.Model(e.Str))
	}
	if t := c.traits(e); t&changeful == 0 {
		return c.constant(e, t)
	}
	return c.compute(e)
}

func (c Compiler) values(es []*ir.Expr) []Code {
	codes := make([]Code, len(es))
	for i, e := range es {
		codes[i] = c.Value(e)
	}
	return codes
}

// Closure is Value as a function.
func (c Compiler) Closure(e *ir.Expr) func() value.Value {
	k := c.Value(e)
	if k.Slot == nil {
		return k.Run
	}
	return func() value.Value { return *k.Slot }
}

// lazily is Value, but it evaluates nothing while compiling e itself.
func (c Compiler) lazily(e *ir.Expr) Code {
	if t := c.traits(e); t&changeful == 0 && !isLiteral(e) { // a literal costs nothing
		return c.constant(e, t|costly)
	}
	return c.Value(e)
}

func isLiteral(e *ir.Expr) bool {
	return e.Op == ir.OpBool || e.Op == ir.OpInt || e.Op == ir.OpString || e.Op == ir.OpModelValue
}

// constant compiles an expression that has one value. Cheap ones are evaluated now.
func (c Compiler) constant(e *ir.Expr, t traits) Code {
	shared := len(c.m.prog.analysis.of(e).free) == 0
	if v, ok := c.m.prog.constants.Load(e); ok {
		return Fixed(v.(value.Value))
	}
	v := value.None
	run := func() value.Value {
		if v.IsNone() {
			k := c.compute(e)
			v = value.Keep(k.Get())
			if shared {
				first, _ := c.m.prog.constants.LoadOrStore(e, v)
				v = first.(value.Value)
			}
		}
		return v
	}
	if t&costly != 0 {
		return Closure(run)
	}
	var err *Error
	c.m.Try(run, &err)
	if err != nil {
		return Failing(err)
	}
	return Fixed(v)
}

func (c Compiler) compute(e *ir.Expr) Code {
	if e.Op == ir.OpBound || e.Op == ir.OpApply {
		if k, ok := c.Place(e); ok {
			return k
		}
	}
	switch e.Op {
	case ir.OpVar, ir.OpOwn:
		return c.variable(e)
	case ir.OpFlushed:
		if c.frame.node != nil {
			return c.frame.node.Flushed(e.Args[0])
		}
		return c.Value(e.Args[0])
	case ir.OpPrime:
		return c.prime().Value(e.Args[0])
	case ir.OpGuard:
		return c.probedGuard(e)
	case ir.OpHold, ir.OpRecall:
		return c.probedName(e)
	case ir.OpLookAhead:
		return c.lookAhead(e)
	case ir.OpBound, ir.OpCall, ir.OpLet:
		return c.name(e)
	case ir.OpIf, ir.OpCase:
		if cond := c.Decided(e); cond != nil {
			return c.Value(cond)
		} else if args := c.LiveArms(e); len(args) == 1 {
			return c.Value(args[0])
		} else if c.weighsCases(e) {
			return Closure(c.probedCases(e, args))
		}
		return Closure(cases(c, e, Compiler.Closure))
	case ir.OpApply:
		if k, ok := c.ApplyDefinition(e); ok {
			return k
		} else if k, ok := c.applyWatched(e); ok {
			return k
		}
		return apply(e, c.Value(e.Args[0]), c.Value(e.Args[1]))
	}
	for _, compile := range []func(Compiler, *ir.Expr) func() value.Value{
		Compiler.copying, Compiler.function, Compiler.set, Compiler.arithmetic, Compiler.sequence, Compiler.tlc, Compiler.instep, Compiler.native,
	} {
		if run := compile(c, e); run != nil {
			return Closure(run)
		}
	}
	if test := c.logic(e); test != nil {
		return Closure(func() value.Value { return value.Bool(test()) })
	}
	return Failing(Errorf(e.Pos, "a temporal formula has no value in a state"))
}

func (c Compiler) variable(e *ir.Expr) Code {
	f := c.frame
	if f.node != nil {
		return f.node.Current(e)
	} else if f.cur == nil {
		return Failing(Errorf(e.Pos, "the variable %s has no value here", e.Var.Name))
	}
	slot := &f.cur[e.Var.Index]
	whole := Code{Slot: slot}
	if f.initial {
		whole = Closure(func() value.Value {
			if slot.IsNone() {
				panic(Errorf(e.Pos, "%s is used before it has a value", e.Var.Name))
			}
			return *slot
		})
	}
	if e.Op == ir.OpOwn {
		return c.m.touching(e.Var, f.self, apply(e, whole, Fixed(f.self)))
	}
	return c.m.touching(e.Var, value.None, whole)
}

// Decided is the arm that an IF takes if its condition is constant, or nil.
func (c Compiler) Decided(e *ir.Expr) *ir.Expr {
	if e.Op == ir.OpIf && c.traits(e.Args[0])&changeful == 0 {
		if k := c.Value(e.Args[0]); k.Fixed && *k.Slot == value.True {
			return e.Args[1]
		} else if k.Fixed && *k.Slot == value.False {
			return e.Args[2]
		}
	}
	return nil
}

// cases compiles an IF or a CASE.
func cases[T any](c Compiler, e *ir.Expr, compile func(Compiler, *ir.Expr) func() T) func() T {
	args := c.LiveArms(e)
	if len(args) == 1 {
		return compile(c, args[0])
	} else if len(args) == 3 {
		cond := c.Test(args[0])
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
		conds, arms = append(conds, c.Test(args[i])), append(arms, compile(c, args[i+1]))
	}
	other := func() T { panic(NoCase(e)) }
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

// NoCase is the error of e, a CASE of which no condition holds.
func NoCase(e *ir.Expr) *Error { return Errorf(e.Pos, "no condition of this CASE is true") }

func outside(e *ir.Expr, f, key value.Value) *Error {
	if !f.IsFunc() {
		return Errorf(e.Pos, "cannot apply %v to %v: it is not a function", f, key)
	}
	return Errorf(e.Pos, "%v is not in the domain of %v", key, f)
}

// Lookup is the value of e, which is f[key].
func Lookup(e *ir.Expr, f, key value.Value) value.Value {
	if f.IsFunc() {
		if v, ok := f.Get(key); ok {
			return v
		}
	}
	panic(outside(e, f, key))
}

// apply compiles f[key].
func apply(e *ir.Expr, f, key Code) Code {
	if !key.Fixed {
		return Closure(func() value.Value {
			fv := f.Get()
			k := key.Get()
			if fv.Kind() == value.KindSeq && k.IsInt() && uint64(k.Int()-1) < uint64(fv.Len()) {
				return fv.Items()[k.Int()-1]
			}
			return Lookup(e, fv, k)
		})
	}
	k := *key.Slot
	place := 0
	search := func(fv value.Value) value.Value {
		if fv.Kind() == value.KindFunc {
			if i := fv.Index(k); i >= 0 {
				place = i
				return fv.Items()[i]
			}
		}
		return Lookup(e, fv, k)
	}
	if k.IsInt() && k.Int() > 0 {
		i := int(k.Int() - 1)
		return Closure(func() value.Value {
			fv := f.Get()
			if fv.Kind() == value.KindSeq && i < fv.Len() {
				return fv.Items()[i]
			} else if v, ok := fv.At(place, k); ok {
				return v
			}
			return search(fv)
		})
	}
	return Closure(func() value.Value {
		fv := f.Get()
		if v, ok := fv.At(place, k); ok {
			return v
		}
		return search(fv)
	})
}

// function compiles the operators that make functions and take them apart.
func (c Compiler) function(e *ir.Expr) func() value.Value {
	a := c.m.arena
	switch e.Op {
	case ir.OpTuple:
		parts := c.values(e.Args)
		return func() value.Value {
			v, items := a.NewSeq(len(parts))
			for i := range items {
				items[i] = parts[i].Get()
			}
			return v
		}
	case ir.OpRecord:
		parts := c.values(e.Args)
		shape := value.Shape(e.Names...)
		return func() value.Value {
			v, items := a.NewRecord(shape)
			for i := range items {
				items[i] = parts[i].Get()
			}
			return v
		}
	case ir.OpFunc:
		in, pattern := c.patterns(e.Binders)
		domain := c.domain(e)
		body := in.Value(e.Args[0])
		return func() value.Value {
			keys := domain()
			v, items := a.NewFunc(keys)
			for i, key := range keys.Items() {
				pattern.bind(key)
				items[i] = body.Get()
			}
			return v
		}
	case ir.OpExcept:
		in, at := c.WithSlot(e.Bound)
		f, change := c.Value(e.Args[0]), c.except(e, c.values(e.Args[2:]), at, in.Value(e.Args[1]), c.m.missed(func() Miss { return Miss{Pos: e.Pos} }))
		return func() value.Value { return change(f.Get()) }
	case ir.OpDomain:
		f := c.Value(e.Args[0])
		return func() value.Value { return a.Domain(AsFunc(e.Args[0], f.Get())) }
	case ir.OpPair:
		key := c.Value(e.Args[0])
		v := c.Value(e.Args[1])
		return func() value.Value { return a.Put(value.EmptySeq, key.Get(), v.Get()) }
	case ir.OpMerge:
		g := c.Value(e.Args[1])
		if pair := e.Args[0]; pair.Op == ir.OpPair {
			key := c.Value(pair.Args[0])
			v := c.Value(pair.Args[1])
			return func() value.Value { return a.Put(AsFunc(e.Args[1], g.Get()), key.Get(), v.Get()) }
		}
		f := c.Value(e.Args[0])
		return func() value.Value { return a.Merge(AsFunc(e.Args[0], f.Get()), AsFunc(e.Args[1], g.Get())) }
	}
	return nil
}

// except compiles the change of a function at path to v, which finds the old value in at.
// A path that leaves a domain calls missed, and changes nothing.
func (c Compiler) except(e *ir.Expr, path []Code, at *value.Value, v Code, missed func()) func(value.Value) value.Value {
	key, a, shares := path[0], c.m.arena, c.shares(e)
	rest := func(old value.Value) value.Value {
		*at = old
		return v.Get()
	}
	if len(path) > 1 {
		rest = c.except(e, path[1:], at, v, missed)
	}
	return func(f value.Value) value.Value {
		if !f.IsFunc() {
			panic(Errorf(e.Pos, "cannot change %v at %v: it is not a function", f, key.Get()))
		}
		if shares && worthSharing(f, 1) {
			return exceptLarge(a, f, key.Get(), rest)
		}
		f = f.Plain()
		i := f.Index(key.Get())
		if i < 0 {
			missed()
			return f
		}
		return a.Replace(f, i, rest(f.Items()[i]))
	}
}

// domain compiles the domain of a function constructor.
func (c Compiler) domain(f *ir.Expr) func() value.Value {
	e := domainOf(f)
	k := c.Value(e)
	return func() value.Value { return As(value.KindSet, e, k.Get()) }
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
func (c Compiler) applyConstructor(f *ir.Expr, keys ...Code) Code {
	return Closure(applied(c, f, keys[0], func(in Compiler, body *ir.Expr) func() value.Value {
		if len(keys) > 1 {
			return in.applyConstructor(body, keys[1:]...).Run
		}
		k := in.lazily(body)
		return func() value.Value { return k.Get() }
	}))
}

// applied compiles the body of the constructor f, with its names bound to key.
func applied[T any](c Compiler, f *ir.Expr, key Code, compile func(Compiler, *ir.Expr) func() T) func() T {
	in, pattern := c.patterns(f.Binders)
	has := c.Member(domainOf(f))
	body := compile(in, f.Args[0])
	return func() T {
		k := key.Get()
		if !has(k) {
			panic(Errorf(f.Pos, "%v is not in the domain of this function", k))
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
		panic(Errorf(p.set.Pos, "%v is not a tuple of %d", v, len(p.parts)))
	}
	for i, x := range v.Items() {
		p.parts[i].bind(x)
	}
}

func (c Compiler) pattern(b ir.Binder) (Compiler, pattern) {
	parts := make([]pattern, len(b.Names))
	for i, name := range b.Names {
		c, parts[i].slot = c.WithSlot(name)
	}
	if !b.Tuple {
		return c, parts[0]
	}
	return c, pattern{parts: parts, set: b.Set}
}

// patterns binds the names of a function constructor to one key.
func (c Compiler) patterns(binders []ir.Binder) (Compiler, pattern) {
	parts := make([]pattern, len(binders))
	for i, b := range binders {
		c, parts[i] = c.pattern(b)
	}
	if len(parts) == 1 {
		return c, parts[0]
	}
	return c, pattern{parts: parts, set: binders[0].Set}
}
