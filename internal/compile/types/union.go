package types

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
)

// A Union holds values of several classes, such as a field that is an integer in one message and a record in another.
// It has at most one member for each class, and no model value. It is laid out as a record with one shape for each member.

// memberNames are in the order of values. Functions and sets share a name, so a union has only one of the two.
var memberNames = map[classes]string{booleans: "boolean", integers: "integer", texts: "string", functions: "structure", sets: "structure"}

// MemberFor names the member of the union t that is of u's class, or gives "".
func (t *Type) MemberFor(u *Type) string {
	class := u.classes() &^ models
	if name := memberNames[class]; name != "" && t.Field(name).classes() == class {
		return name
	}
	return ""
}

// members lists the types that t is the union of, which may be only itself.
func (t *Type) members() []*Type {
	if t.Kind == Union {
		return t.Items
	}
	return []*Type{t}
}

// joinClasses joins two types that no other rule does.
func joinClasses(a, b *Type) *Type {
	clash := boxed(fmt.Sprintf("%s meets %s", a.described(), b.described()))
	if a.Model || b.Model || a.Kind != Union && b.Kind != Union && a.classes() == b.classes() {
		return clash
	}
	byName := map[string]*Type{}
	for _, member := range slices.Concat(a.members(), b.members()) {
		name := memberNames[member.classes()]
		if other := byName[name]; other != nil {
			if other.classes() != member.classes() {
				return clash
			} else if member = join(other, member); member.Kind == Boxed {
				return member
			}
		}
		byName[name] = member
	}
	union := Type{Kind: Union}
	for name := range byName {
		union.Names = append(union.Names, name)
	}
	slices.Sort(union.Names)
	for _, name := range union.Names {
		union.Items = append(union.Items, byName[name])
		union.Shapes = append(union.Shapes, []string{name})
	}
	return finish(union)
}

// structured is t as the operand of an operator on functions or sets.
func (t *Type) structured() *Type {
	t = t.present()
	if t.Kind == Union && t.Field("structure").Kind != None {
		return t.Field("structure")
	}
	return t
}

// sequential is t as the operand of an operator that takes a string or a sequence.
func (t *Type) sequential() *Type {
	t = t.present()
	if t.Kind != Union || t.Field("string").Kind == None {
		return t.structured()
	} else if other := t.Field("structure"); other.isFunc() && other.Kind != Record {
		return boxed("a string meets a sequence")
	}
	return t.Field("string")
}

// editedBy is t as the value that an edit with this path is made to.
func (t *Type) editedBy(op ir.Edit, path []*Expr) *Type {
	if len(path) == 0 && (op == ir.EditConcat || op == ir.EditTail || op == ir.EditSubSeq) {
		return t.sequential()
	}
	return t.structured()
}

// withBoxedUnions is t as it is declared for the world outside, which knows no unions.
func (t *Type) withBoxedUnions() *Type {
	if t.Kind == Union {
		return boxed("it is declared as " + t.String())
	} else if len(t.Parts()) == 0 {
		return t
	}
	changed := *t
	if t.Key != nil {
		changed.Key = t.Key.withBoxedUnions()
	}
	if t.Elem != nil {
		changed.Elem = t.Elem.withBoxedUnions()
	}
	changed.Items = nil
	for _, item := range t.Items {
		changed.Items = append(changed.Items, item.withBoxedUnions())
	}
	return finish(changed)
}

// isMember tests whether the union x now has the member of this name.
func (c *checker) isMember(x *Expr, name string) *Expr {
	if name == "" {
		return c.boolean(false)
	}
	return c.node(Expr{Op: OpHasField, Type: BoolType, Str: name, Args: []*Expr{x}})
}

// hasMember is x \in s for a union x and a set of one class.
func (c *checker) hasMember(x, s *Expr) *Expr {
	name := x.Type.MemberFor(s.Type.Elem)
	if name == "" {
		return c.boolean(false)
	}
	return c.let("x", x, func(x *Expr) *Expr {
		return c.junction(ir.OpAnd, c.isMember(x, name), c.has(c.convert(x, x.Type.Field(name)), s))
	})
}

// exampleOf is a boxed value of the class that the union x now has. It costs nothing for x's size.
func (c *checker) exampleOf(x *Expr) *Expr {
	var e *Expr
	for i, member := range x.Type.Items {
		example := c.convert(c.example(member.classes()), BoxedType)
		if i > 0 {
			example = c.choice(c.isMember(x, x.Type.Names[i]), example, e)
		}
		e = example
	}
	return e
}
