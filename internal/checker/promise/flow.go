package promise

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file gives each expression of a macro its shape. An operator that is not named here may have no message in its operands.

// scope is what the names mean at one place in a macro.
type scope struct {
	names     map[*ir.Bound]*meaning
	isChanged bool // the macro may have assigned to its variable
}

// meaning is a shape, or an expression whose shape is found when it is first needed.
type meaning struct {
	shape *shape
	expr  *ir.Expr
	in    scope
}

func (in scope) with(name *ir.Bound, m *meaning) scope {
	in.names = maps.Clone(in.names)
	in.names[name] = m
	return in
}

// resolve looks through the names for other expressions.
func (in scope) resolve(e *ir.Expr) (*ir.Expr, scope) {
	if m := in.names[e.Bound]; e.Op == ir.OpBound && m != nil && m.expr != nil {
		return m.in.resolve(m.expr)
	}
	return e, in
}

// operator is the shapes of a recursive operator, which all its inner calls share.
type operator struct {
	params []*shape
	result *shape
}

func (c *carriage) shapeOf(e *ir.Expr, in scope) *shape {
	if e == c.index {
		return c.plain() // it is the step's expression
	}
	arg := func(i int) *shape { return c.shapeOf(e.Args[i], in) }
	switch e.Op {
	case ir.OpVar, ir.OpOwn:
		return c.variableShape(e.Var, e.Op == ir.OpOwn)
	case ir.OpBound, ir.OpCall:
		return c.named(e, in)
	case ir.OpLet:
		return arg(0)
	case ir.OpIf:
		c.demandPlain(arg(0))
		return arg(1).join(arg(2))
	case ir.OpCase:
		result := new(shape)
		for i := range e.Args {
			if i%2 == 0 && i+1 < len(e.Args) {
				c.demandPlain(arg(i))
			} else {
				result.join(arg(i))
			}
		}
		return result
	case ir.OpEq, ir.OpNe:
		c.compare(e.Args[0], e.Args[1], in)
		return c.other()
	case ir.OpBool, ir.OpInt, ir.OpString, ir.OpModelValue:
		return c.other()
	}
	for _, rule := range []func(*ir.Expr, scope) *shape{c.ofBinding, c.ofSets, c.ofFunctions} {
		if s := rule(e, in); s != nil {
			return s
		}
	}
	for i, operand := range e.Args {
		if def, _ := in.resolve(operand); def.Op == ir.OpLambda {
			c.demandPlain(c.apply(operand, in, slices.Repeat([]*meaning{{shape: c.plain()}}, len(def.Def.Params))))
		} else {
			c.demandPlain(arg(i))
		}
	}
	return c.plain()
}

// named is the shape of a name, or of a call.
func (c *carriage) named(e *ir.Expr, in scope) *shape {
	var args []*meaning
	for _, arg := range e.Args {
		args = append(args, &meaning{expr: arg, in: in})
	}
	switch m := in.names[e.Bound]; {
	case e.Op == ir.OpCall:
		return c.call(e.Def, in, args)
	case len(args) > 0:
		return c.apply(e, in, args)
	case m != nil:
		return c.force(m)
	}
	return c.plain() // such as self
}

func (c *carriage) force(m *meaning) *shape {
	if m.shape == nil {
		m.shape = c.shapeOf(m.expr, m.in)
	}
	return m.shape
}

// apply is call for an operator that is an argument.
func (c *carriage) apply(op *ir.Expr, in scope, args []*meaning) *shape {
	op, in = in.resolve(op)
	return c.call(op.Def, in, args)
}

func (c *carriage) call(def *ir.Def, in scope, args []*meaning) *shape {
	if def != nil && def.Module == "Bags" && def.Name == "BagCardinality" {
		c.demandPlain(c.items(c.force(args[0]))) // its CHOOSE only orders a sum
		return c.other()
	}
	isOperator := func(p *ir.Bound) bool { return p.Arity > 0 }
	if def == nil || def.Body == nil || def.Recursive && slices.ContainsFunc(def.Params, isOperator) {
		return c.unknownCall(args)
	}
	if outer := c.calling[def]; outer != nil {
		for i, param := range outer.params {
			param.join(c.force(args[i]))
		}
		return outer.result
	}
	this := &operator{result: new(shape)}
	for i, p := range def.Params {
		m := args[i]
		if def.Recursive {
			m = &meaning{shape: c.force(m)}
			this.params = append(this.params, m.shape)
		}
		in = in.with(p, m)
	}
	if def.Recursive {
		c.calling[def] = this
		defer delete(c.calling, def)
	}
	return this.result.join(c.shapeOf(def.Body, in))
}

// unknownCall is a call that is not followed, so that no message may go in or come out.
func (c *carriage) unknownCall(args []*meaning) *shape {
	for _, m := range args {
		if m.shape != nil {
			c.demandPlain(m.shape)
		} else {
			c.shapeOf(&ir.Expr{Op: ir.OpNative, Args: []*ir.Expr{m.expr}}, m.in)
		}
	}
	return c.plain()
}

// bind gives the scope inside some binders, and the shape of what they range over.
func (c *carriage) bind(binders []ir.Binder, in scope) (inner scope, each *shape) {
	inner = in
	var all []*shape
	for _, b := range binders {
		var member *shape
		if b.Set == nil {
			member = c.plain()
		} else {
			member = c.members(c.shapeOf(b.Set, inner))
		}
		all = append(all, member)
		for i, name := range b.Names {
			part := member
			if b.Tuple {
				part = c.field(member, value.Int(int64(i+1)))
			}
			inner = inner.with(name, &meaning{shape: part})
		}
	}
	if len(all) == 1 {
		return inner, all[0]
	}
	return inner, c.tuple(all)
}

// ofBinding is nil unless e binds names.
func (c *carriage) ofBinding(e *ir.Expr, in scope) *shape {
	if len(e.Binders) == 0 {
		return nil
	}
	inner, each := c.bind(e.Binders, in)
	body := c.shapeOf(e.Args[0], inner)
	switch e.Op {
	case ir.OpMap:
		return c.setOf(body)
	case ir.OpFunc:
		return c.function(each, body)
	}
	c.demandPlain(body)
	switch e.Op {
	case ir.OpFilter:
		return c.setOf(each)
	case ir.OpChoose:
		c.demandPlain(each) // it goes by the order of values
		return each
	}
	return c.other()
}

// ofSets is nil unless e is an operator on sets that can carry messages.
func (c *carriage) ofSets(e *ir.Expr, in scope) *shape {
	arg := func(i int) *shape { return c.shapeOf(e.Args[i], in) }
	switch e.Op {
	case ir.OpSet:
		member := new(shape)
		for i := range e.Args {
			member.join(arg(i))
		}
		return c.setOf(member)
	case ir.OpUnion, ir.OpIntersect, ir.OpMinus:
		return c.setOf(c.members(arg(0).join(arg(1))))
	case ir.OpPowerSet:
		return c.setOf(c.setOf(c.members(arg(0))))
	case ir.OpBigUnion:
		return c.setOf(c.members(c.members(arg(0))))
	case ir.OpIn, ir.OpNotIn:
		arg(0).join(c.members(arg(1)))
	case ir.OpSubsetEq:
		c.members(arg(0).join(arg(1)))
	case ir.OpCardinality, ir.OpIsFiniteSet:
		c.members(arg(0))
	default:
		return nil
	}
	return c.other()
}

// ofFunctions is nil unless e is an operator on functions, records or sequences that can carry messages.
func (c *carriage) ofFunctions(e *ir.Expr, in scope) *shape {
	arg := func(i int) *shape { return c.shapeOf(e.Args[i], in) }
	switch e.Op {
	case ir.OpTuple:
		var items []*shape
		for i := range e.Args {
			items = append(items, arg(i))
		}
		return c.tuple(items)
	case ir.OpRecord:
		record := c.other()
		for i, name := range e.Names {
			c.field(record, value.String(name)).join(arg(i))
		}
		return record
	case ir.OpApply:
		return c.at(arg(0), e.Args[1:], in)
	case ir.OpExcept:
		whole := arg(0)
		part := c.at(whole, e.Args[2:], in)
		part.join(c.shapeOf(e.Args[1], in.with(e.Bound, &meaning{shape: part})))
		return whole
	case ir.OpDomain:
		return c.setOf(c.keys(arg(0)))
	case ir.OpPair:
		return c.function(arg(0), arg(1))
	case ir.OpMerge:
		both := arg(0).join(arg(1))
		c.keys(both)
		return both
	case ir.OpRemove:
		whole := arg(0)
		c.keys(whole).join(arg(1))
		return whole
	}
	return c.ofSequences(e, in)
}

func (c *carriage) ofSequences(e *ir.Expr, in scope) *shape {
	if !slices.Contains([]ir.Op{ir.OpLen, ir.OpHead, ir.OpTail, ir.OpAppend, ir.OpConcat, ir.OpSubSeq, ir.OpSelectSeq}, e.Op) {
		return nil
	}
	sequence := c.shapeOf(e.Args[0], in)
	item := c.items(sequence)
	c.demandPlain(c.keys(sequence))
	switch e.Op {
	case ir.OpLen:
		return c.other()
	case ir.OpHead:
		return item
	case ir.OpAppend:
		item.join(c.shapeOf(e.Args[1], in))
	case ir.OpConcat:
		sequence.join(c.shapeOf(e.Args[1], in))
	case ir.OpSubSeq:
		c.demandPlain(c.shapeOf(e.Args[1], in))
		c.demandPlain(c.shapeOf(e.Args[2], in))
	case ir.OpSelectSeq:
		c.demandPlain(c.apply(e.Args[1], in, []*meaning{{shape: item}}))
	}
	return sequence
}

// at is the shape of the part of whole to which some keys lead.
func (c *carriage) at(whole *shape, path []*ir.Expr, in scope) *shape {
	for _, key := range path {
		switch key.Op {
		case ir.OpString:
			whole = c.field(whole, value.String(key.Str))
		case ir.OpInt:
			whole = c.field(whole, value.Int(key.Int))
		default:
			c.keys(whole).join(c.shapeOf(key, in))
			whole = c.items(whole)
		}
	}
	return whole
}

// The functions below make or take apart a value, which therefore is no message.

func (c *carriage) members(set *shape) *shape { return c.demandOther(set).members() }

func (c *carriage) keys(function *shape) *shape { return c.demandOther(function).keys() }

func (c *carriage) items(function *shape) *shape { return c.demandOther(function).items() }

func (c *carriage) field(record *shape, key value.Value) *shape {
	c.demandOther(c.keys(record))
	return record.field(key.String())
}

func (c *carriage) setOf(member *shape) *shape {
	set := c.other()
	set.members().join(member)
	return set
}

func (c *carriage) function(key, item *shape) *shape {
	function := c.other()
	function.keys().join(key)
	function.items().join(item)
	return function
}

func (c *carriage) tuple(items []*shape) *shape {
	tuple := c.other()
	for i, item := range items {
		c.field(tuple, value.Int(int64(i+1))).join(item)
	}
	return tuple
}
