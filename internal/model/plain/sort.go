package plain

import (
	"errors"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

const anyType = "Any"

// sort is how clients write the members of a set. They write a model value as its name.
type sort struct {
	text     string                  // a type
	meaning  func(*ir.Expr) *ir.Expr // of what a client has written; nil if the set must be searched for that
	hasNames bool                    // of model values
}

func plainSort(text string) sort {
	return sort{text: text, meaning: func(e *ir.Expr) *ir.Expr { return e }}
}

// lookUp gives the condition that a client has given a member of set, and that member. Neither fails, whatever it has given.
func (t sort) lookUp(s *script, given, set *ir.Expr) (isMember, member *ir.Expr) {
	if t.meaning != nil {
		return operation(ir.OpIn, t.meaning(given), set), t.meaning(given)
	}
	// Only as parts of tuples can values of different kinds be compared.
	s.with("given", given).with("set", set)
	if s.isVast(set) {
		member = operation(ir.OpCase)
		for _, name := range modelNames(set) {
			member.Args = append(member.Args, s.with("name", literal(name)).expr("<<given>> = <<name>>"), literal(value.Model(name.Text())))
		}
		if member.Args = append(member.Args, given); len(member.Args) == 1 {
			member = given
		}
		isMember = operation(ir.OpIn, member, set)
		isMember.SearchByParts()
		return operation(ir.OpAnd, operation(ir.OpDefined, isMember), isMember), member
	}
	matches := `x \in set : <<x>> = <<given>>`
	if names := modelNames(s.everything(set)...); len(names) > 0 {
		s.with("names", literal(value.Set(names...)))
		matches += ` \/ (<<ToString(x)>> = <<given>> /\ ToString(x) \in names)`
	}
	return s.expr(`\E ` + matches), s.expr("CHOOSE " + matches)
}

// modelNames lists the names of the model values in some expressions.
func modelNames(roots ...*ir.Expr) (names []value.Value) {
	ir.Reach(func(e *ir.Expr) {
		if e.Op == ir.OpModelValue {
			names = append(names, value.String(e.Str))
		}
	}, roots...)
	return value.Set(names...).Items()
}

// everything lists e and all the other expressions from which a variable can get a model value.
func (d *design) everything(e *ir.Expr) []*ir.Expr {
	all := []*ir.Expr{e}
	for _, def := range d.Design.Defs {
		all = append(all, def.Body)
	}
	for _, v := range d.Design.Vars {
		all = append(all, v.Init)
	}
	return all
}

// mostSearched is the size of the largest constant set that a node goes through for a request's value.
const mostSearched = 10_000

// isVast reports whether a set is made from one that is infinite, or too large to go through.
func (d *design) isVast(set *ir.Expr) bool {
	switch set = behindNames(set); set.Op {
	case ir.OpNat, ir.OpInts, ir.OpStrings, ir.OpSeqSet:
		return true
	case ir.OpMinus:
		return d.isVast(set.Args[0])
	case ir.OpIntersect:
		return d.isVast(set.Args[0]) && d.isVast(set.Args[1])
	case ir.OpFilter:
		return d.isVast(set.Binders[0].Set)
	case ir.OpIf:
		return d.isVast(set.Args[1]) || d.isVast(set.Args[2])
	case ir.OpCall:
		return set.Def.Body != nil && !set.Def.Recursive && d.isVast(set.Def.Body)
	case ir.OpUnion, ir.OpRecordSet, ir.OpProduct, ir.OpPowerSet, ir.OpFuncSet:
		if slices.ContainsFunc(set.Args, d.isVast) {
			return true
		}
	}
	if !ir.DependsOnlyOn(set) {
		return false
	}
	size, err := d.machine.Const(operation(ir.OpCardinality, set))
	if failure, ok := errors.AsType[*eval.Error](err); ok {
		return failure.Limit
	}
	return err == nil && size.Int() > mostSearched
}

// behindNames is what e stands for, if it is the name of a definition.
func behindNames(e *ir.Expr) *ir.Expr {
	for e.Op == ir.OpCall && len(e.Args) == 0 && e.Def.Body != nil && !e.Def.Recursive {
		e = e.Def.Body
	}
	return e
}

// sortOf finds the sort of the set from which p makes a choice.
func (d *design) sortOf(p *ir.Process, choice *ir.Choose, set *ir.Expr) sort {
	var members []value.Value
	if sample := sampleOf(set); ir.DependsOnlyOn(sample, p.Self) {
		for _, in := range d.instancesOf(p) {
			if v := d.valueIn(in, sample); v.Kind() == value.KindSet {
				members = append(members, value.Keep(v).Items()...)
			}
		}
	}
	t := sortOfAll(members)
	if t.meaning == nil && slices.ContainsFunc(members, holdsModelValue) {
		hint(d.errorf(choice.Pos, "a real client cannot name the model values inside %s", choice.Name.Name), "give their constants strings under [constants] in instep.toml")
	}
	return t
}

func isModelValue(v value.Value) bool { return v.Kind() == value.KindModel }

func holdsModelValue(v value.Value) bool {
	return (v.IsFunc() || v.Kind() == value.KindSet) && slices.ContainsFunc(v.Items(), func(item value.Value) bool { return isModelValue(item) || holdsModelValue(item) })
}

// sampleOf is a small set with all the kinds of members that set may have.
func sampleOf(set *ir.Expr) *ir.Expr {
	switch set.Op {
	case ir.OpRange, ir.OpNat, ir.OpInts:
		return operation(ir.OpSet, number(0))
	case ir.OpStrings:
		return operation(ir.OpSet, literal(value.String("")))
	case ir.OpMinus, ir.OpIntersect:
		return sampleOf(set.Args[0])
	case ir.OpFilter:
		return sampleOf(set.Binders[0].Set)
	case ir.OpCall:
		if len(set.Args) == 0 && set.Def.Body != nil {
			return sampleOf(set.Def.Body)
		}
	case ir.OpRecordSet, ir.OpProduct, ir.OpUnion, ir.OpPowerSet:
		sample := *set
		sample.Args = nil
		for _, arg := range set.Args {
			sample.Args = append(sample.Args, sampleOf(arg))
		}
		return &sample
	}
	return set
}

func sortOfAll(members []value.Value) sort {
	all := func(test func(value.Value) bool) bool {
		return len(members) > 0 && !slices.ContainsFunc(members, func(v value.Value) bool { return !test(v) })
	}
	switch {
	case all(value.Value.IsInt):
		return plainSort("Int")
	case all(func(v value.Value) bool { return v.Kind() == value.KindBool }):
		return plainSort("Bool")
	case all(func(v value.Value) bool { return v.Kind() == value.KindString }):
		return plainSort("Bytes")
	case all(func(v value.Value) bool { return v.Kind() == value.KindString || isModelValue(v) }):
		return sortOfNames(value.Set(members...).Items())
	case all(func(v value.Value) bool { return v.Kind() == value.KindSet }):
		var items []value.Value
		for _, v := range members {
			items = append(items, v.Items()...)
		}
		if item := sortOfAll(items); item.meaning != nil && !item.hasNames {
			return plainSort("Set(" + item.text + ")")
		}
	case all(func(v value.Value) bool {
		return v.Kind() == value.KindSeq && v.Len() > 0 && v.Len() == members[0].Len()
	}):
		return sortOfTuples(members)
	case all(func(v value.Value) bool { return v.IsFunc() && v.IsRecord() && v.Len() > 0 }):
		return sortOfRecords(members)
	}
	return sort{text: anyType}
}

func sortOfNames(members []value.Value) sort {
	return sort{text: "Bytes", hasNames: true, meaning: func(given *ir.Expr) *ir.Expr {
		cases := operation(ir.OpCase)
		for _, v := range members {
			if isModelValue(v) {
				cases.Args = append(cases.Args, operation(ir.OpEq, given, literal(value.String(v.Text()))), literal(v))
			}
		}
		cases.Args = append(cases.Args, given)
		return cases
	}}
}

// sortAt is the sort of what the members have at a key.
func sortAt(members []value.Value, key value.Value) sort {
	var column []value.Value
	for _, v := range members {
		if item, ok := v.Get(key); ok {
			column = append(column, item)
		}
	}
	return sortOfAll(column)
}

func sortOfTuples(members []value.Value) (t sort) {
	var parts []sort
	var texts []string
	for i := range members[0].Len() {
		part := sortAt(members, members[0].Key(i))
		if part.meaning == nil {
			return part
		}
		parts, texts, t.hasNames = append(parts, part), append(texts, part.text), t.hasNames || part.hasNames
	}
	t.text = "<<" + strings.Join(texts, ", ") + ">>"
	t.meaning = func(given *ir.Expr) *ir.Expr {
		built := operation(ir.OpTuple)
		for i, part := range parts {
			built.Args = append(built.Args, part.meaning(applied(given, number(i+1))))
		}
		return built
	}
	return t
}

func sortOfRecords(members []value.Value) (t sort) {
	parts := map[string]sort{}
	var shapes [][]field
	for _, v := range members {
		var shape []field
		for i := range v.Len() {
			name := v.Key(i).Text()
			if _, ok := parts[name]; !ok {
				parts[name] = sortAt(members, v.Key(i))
			}
			if parts[name].meaning == nil {
				return parts[name]
			}
			shape, t.hasNames = append(shape, field{name, parts[name].text}), t.hasNames || parts[name].hasNames
		}
		if !slices.ContainsFunc(shapes, func(other []field) bool { return slices.Equal(other, shape) }) {
			shapes = append(shapes, shape)
		}
	}
	t.text = recordsText(shapes)
	// The first shape whose fields a record has is then its own.
	slices.SortStableFunc(shapes, func(a, b []field) int { return len(b) - len(a) })
	t.meaning = func(given *ir.Expr) (meaning *ir.Expr) {
		for _, shape := range slices.Backward(shapes) {
			fits, built := operation(ir.OpAnd), operation(ir.OpRecord)
			for _, f := range shape {
				fits.Args = append(fits.Args, hasField(given, f.name))
				built.Names, built.Args = append(built.Names, f.name), append(built.Args, parts[f.name].meaning(fieldOf(given, f.name)))
			}
			if meaning != nil {
				built = operation(ir.OpIf, fits, built, meaning)
			}
			meaning = built
		}
		return meaning
	}
	return t
}
