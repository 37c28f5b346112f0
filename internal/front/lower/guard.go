package lower

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
)

// This file adds tests to an operator that a library calls, and to all that it calls in turn. Whether a test applies depends on
// the library's call, so each definition that has one is copied, with one more parameter. A function that is handed on is
// followed (paths.go), so a definition has a copy for each way in which its arguments may hold that function.

// Guards says what must hold in an operator. Each of its definitions takes the value of Context first.
type Guards struct {
	// Context has the operator's parameters.
	Context *ir.Def
	// Field is that of the operator's first argument which holds the watched function.
	Field string
	// MayBeAbsent must hold of each key that is looked for in that function's domain, and not found.
	MayBeAbsent *ir.Def
	// Absence gives the error's text if it does not.
	Absence *ir.Def
	// MayCut, if set, must hold where Encode is given a value with more parts than its shape.
	MayCut *ir.Def
}

// Guard makes an operator fail where it breaks the guards.
func (d *Loaded) Guard(operator *ir.Def, guards Guards) {
	g := &guarder{Guards: guards, surplus: d.l.surplus, copies: map[*ir.Def]*callee{}}
	context := &ir.Def{Name: "context", Pos: operator.Pos, Body: call(operator.Pos, guards.Context, uses(operator.Pos, operator.Params)...)}
	in := frame{context: call(operator.Pos, context), isGuarded: new(bool)}
	for i, param := range operator.Params {
		name := &renamed{outer: in.names, old: param, bound: param}
		if i == 0 {
			name.paths = paths{""}.under(guards.Field)
		}
		in.names = name
	}
	if body, _ := g.expr(operator.Body, in); *in.isGuarded {
		operator.Body = let([]*ir.Def{context}, body)
	}
}

type guarder struct {
	Guards
	surplus map[*ir.Expr][]*ir.Expr
	copies  map[*ir.Def]*callee // of the definitions that are in no LET
	made    []*variant          // in the order in which they were begun
}

// frame is the scope in which an expression is copied.
type frame struct {
	names     *renamed
	context   *ir.Expr
	isGuarded *bool // the copy of the outermost definition uses context
}

// renamed is what a name of the original has become.
type renamed struct {
	outer *renamed
	old   ir.Name
	bound *ir.Bound
	paths paths
	local *callee
}

func (f frame) find(old ir.Name) *renamed {
	for b := f.names; b != nil; b = b.outer {
		if b.old == old {
			return b
		}
	}
	return nil
}

func (f *frame) bind(old *ir.Bound, p paths) *ir.Bound {
	f.names = &renamed{outer: f.names, old: old, bound: new(*old), paths: p}
	return f.names.bound
}

func (f frame) useContext() *ir.Expr {
	*f.isGuarded = true
	return new(*f.context)
}

// callee is a definition with its copies. scope is set for one in a LET.
type callee struct {
	def      *ir.Def
	scope    *frame
	variants map[string]*variant
}

// variant is the copy of a definition for certain paths of its arguments.
type variant struct {
	of        *callee
	key       string
	def       *ir.Def
	result    paths
	isGuarded bool
}

// expr copies e, with its tests and with names of its own.
func (g *guarder) expr(old *ir.Expr, in frame) (*ir.Expr, paths) {
	if old == nil {
		return nil, nil
	}
	e, p := g.copy(old, in)
	for _, fits := range g.surplus[old] {
		if g.MayCut != nil {
			fits, _ := g.expr(fits, in)
			e = unlessCut(op(ir.OpOr, fits.Pos, fits, call(fits.Pos, g.MayCut, in.useContext())), e)
		}
	}
	return e, p
}

func (g *guarder) copy(old *ir.Expr, in frame) (*ir.Expr, paths) {
	if old.Op == ir.OpLet {
		return g.let(old, in)
	}
	e := new(*old)
	e.Binders = slices.Clone(old.Binders)
	sets := make([]paths, len(e.Binders))
	for i := range e.Binders {
		b := &e.Binders[i]
		b.Set, sets[i] = g.expr(b.Set, in)
		member := sets[i].at(anyKey)
		if b.Tuple {
			member = member.at(anyKey)
		}
		b.Names = slices.Clone(b.Names)
		for j, name := range b.Names {
			b.Names[j] = in.bind(name, member)
		}
	}
	args := g.operands(e, in)
	switch e.Op {
	case ir.OpCall:
		return e, g.call(e, args, in)
	case ir.OpBound:
		name := in.find(old.Bound)
		e.Bound = name.bound
		return e, joined(append(args, name.paths)...)
	}
	return g.tested(e, args, in), pathsOf(e, args, sets)
}

// operands replaces those of e by copies. An operator among them may be applied to any of the others, or to their items.
func (g *guarder) operands(e *ir.Expr, in frame) []paths {
	olds := e.Args
	e.Args = slices.Clone(olds)
	args := make([]paths, len(olds))
	for i, arg := range olds {
		if arg.Op != ir.OpLambda && (e.Op != ir.OpExcept || i != 1) {
			e.Args[i], args[i] = g.expr(arg, in)
		}
	}
	if e.Op == ir.OpExcept {
		former := args[0]
		for _, key := range olds[2:] {
			former = former.at(keyOf(key))
		}
		inner := in
		e.Bound = inner.bind(e.Bound, former)
		e.Args[1], args[1] = g.expr(olds[1], inner)
	}
	others := joined(args...)
	for i, arg := range olds {
		if arg.Op == ir.OpLambda {
			e.Args[i] = new(*arg)
			e.Args[i].Def = new(*arg.Def)
			args[i] = g.define(e.Args[i].Def, arg.Def, slices.Repeat([]paths{others}, len(arg.Def.Params)), in)
		}
	}
	return args
}

// define gives def a copy of old's parameters and body.
func (g *guarder) define(def, old *ir.Def, args []paths, in frame) (result paths) {
	def.Params = nil
	for i, param := range old.Params {
		def.Params = append(def.Params, in.bind(param, args[i]))
	}
	def.Body, result = g.expr(old.Body, in)
	return result
}

// let has the copies of its definitions that are used.
func (g *guarder) let(old *ir.Expr, in frame) (*ir.Expr, paths) {
	for _, def := range old.Defs {
		in.names = &renamed{outer: in.names, old: def, local: &callee{def: def, scope: &in, variants: map[string]*variant{}}}
	}
	first := len(g.made)
	body, p := g.expr(old.Args[0], in)
	e := new(*old)
	e.Args, e.Defs = []*ir.Expr{body}, nil
	for _, def := range old.Defs {
		for _, v := range g.made[first:] {
			if v.of == in.find(def).local {
				e.Defs = append(e.Defs, v.def)
			}
		}
	}
	if e.Defs == nil {
		return body, p
	}
	return e, p
}

// call makes e call a copy, if it needs one.
func (g *guarder) call(e *ir.Expr, args []paths, in frame) paths {
	if name := in.find(e.Def); name != nil {
		v := g.variant(name.local, args)
		e.Def = v.def
		return v.result
	} else if len(args) == 0 || e.Def.Body == nil || e.Def.Native != 0 {
		return joined(args...)
	} else if g.copies[e.Def] == nil {
		g.copies[e.Def] = &callee{def: e.Def, variants: map[string]*variant{}}
	}
	v := g.variant(g.copies[e.Def], args)
	if v.isGuarded {
		e.Def, e.Args = v.def, append(e.Args, in.useContext())
	}
	return v.result
}

// variant copies a definition. A recursion first assumes that it has no test and no path, and is copied again until it knows better.
func (g *guarder) variant(c *callee, args []paths) *variant {
	key := fmt.Sprintf("%q", args)
	if v := c.variants[key]; v != nil {
		return v
	}
	v := &variant{of: c, key: key, def: new(*c.def)}
	c.variants[key], g.made = v, append(g.made, v)
	for begun := len(g.made); ; g.made = g.made[:begun] {
		assumed := *v
		g.fill(v, args)
		if !c.def.Recursive || v.isGuarded == assumed.isGuarded && slices.Equal(v.result, assumed.result) {
			return v
		}
		for _, stale := range g.made[begun:] {
			delete(stale.of.variants, stale.key)
		}
	}
}

func (g *guarder) fill(v *variant, args []paths) {
	if v.of.scope != nil {
		v.result = joined(v.result, g.define(v.def, v.of.def, args, *v.of.scope))
		return
	}
	context := &ir.Bound{Name: "context", Pos: v.def.Pos}
	in := frame{context: use(v.def.Pos, context), isGuarded: new(v.isGuarded)}
	v.result = joined(v.result, g.define(v.def, v.of.def, args, in))
	v.def.Params, v.isGuarded = append(v.def.Params, context), *in.isGuarded
}

// tested is e with its test, if it looks for keys in the watched domain.
func (g *guarder) tested(e *ir.Expr, args []paths, in frame) *ir.Expr {
	c := coder{pos: e.Pos}
	mayBeAbsent := func(key *ir.Expr) *ir.Expr {
		return c.op(ir.OpAssert, call(e.Pos, g.MayBeAbsent, in.useContext(), key), call(e.Pos, g.Absence, key))
	}
	switch e.Op {
	case ir.OpIn, ir.OpNotIn:
		if !args[1].isWatched() {
			return e
		}
		return c.named("key", e.Args[0], func(key *ir.Expr) *ir.Expr {
			if e.Args[0] = key; e.Op == ir.OpIn {
				return c.op(ir.OpOr, e, c.op(ir.OpNot, mayBeAbsent(key)))
			}
			return c.op(ir.OpAnd, e, mayBeAbsent(key))
		})
	case ir.OpSubsetEq, ir.OpMinus, ir.OpIntersect:
		keys, domain := 0, 1
		if e.Op == ir.OpIntersect && args[0].isWatched() {
			keys, domain = 1, 0
		}
		if !args[domain].isWatched() || args[keys].isWatched() || spelt(e.Args[keys]).Op == ir.OpStrings {
			return e
		}
		return c.named("keys", e.Args[keys], func(sought *ir.Expr) *ir.Expr {
			return c.named("domain", e.Args[domain], func(set *ir.Expr) *ir.Expr {
				e.Args[keys], e.Args[domain] = sought, set
				return c.op(ir.OpCase, over(ir.OpForall, "key", sought, func(key *ir.Expr) *ir.Expr {
					isFound := c.op(ir.OpIn, key, set)
					isFound.SearchByParts()
					return c.op(ir.OpOr, isFound, mayBeAbsent(key))
				}), e)
			})
		})
	}
	return e
}
