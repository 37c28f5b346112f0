package types

import "instep/internal/front/ir"

// typeRules types the rules of migrations. They take boxed values, since the data
// may be of any earlier design. That is no news, so it gets no notes.
func (c *checker) typeRules(rules []*ir.Def) {
	notes := c.Notes
	c.role = nil
	c.process = nil
	c.Rules = nil
	for _, def := range rules {
		c.pos = def.Pos
		param := &Local{Name: def.Params[0].Name, Type: BoxedType}
		body := c.expr(def.Body, (*scope)(nil).with(def.Params[0], c.ref(param)))
		c.Rules = append(c.Rules, &Function{Def: def, Params: []*Local{param}, Result: BoxedType, Body: c.convert(body, BoxedType), Rule: true})
	}
	c.Notes = notes
}
