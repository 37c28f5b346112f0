package types

// widenStored makes room in stored variables for what another version of the design may have put there.
// The steps of this version say which kinds of value a variable holds, but not that an integer is small,
// or that a container stays empty. It is called once the types have settled, and they must then settle again.
func (c *checker) widenStored() {
	for _, role := range c.Roles {
		for _, v := range role.Vars {
			if (v.Durable || v.Lazy) && !v.declared {
				c.pos = v.Pos
				c.grow(&v.Type, v.Type.stored(), false, v.Short)
			}
		}
	}
}

// stored is t with any integer in place of a small one, and any value where t has none but a placeholder.
func (t *Type) stored() *Type {
	switch {
	case t.Small:
		return IntType
	case t.Kind == None || t.Kind == Empty || t.Kind == Unset || t.isModelOnly():
		return boxed("it is stored, and no step shows its type, so give it a @type")
	case t.Parts() == nil:
		return t
	}
	wider := *t
	if t.Key != nil {
		wider.Key = t.Key.stored()
	}
	if t.Elem != nil {
		wider.Elem = t.Elem.stored()
	}
	wider.Items = nil
	for _, item := range t.Items {
		// Records often fill a field that they do not use with <<>>. That stays free, and a node refuses to load anything else there.
		if t.Kind != Record || item.Kind != Empty {
			item = item.stored()
		}
		wider.Items = append(wider.Items, item)
	}
	switch t.Kind {
	case Union:
		return Join(wider.Items...)
	case Optional:
		return optionalOf(wider.Elem, t.Absent)
	}
	return finish(wider)
}
