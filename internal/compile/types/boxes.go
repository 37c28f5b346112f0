package types

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/diag"
)

// boxing is one cause of boxed values, and the places that they have spread to. The first place is where they arise.
type boxing struct {
	cause  *Type
	pos    diag.Pos
	places []string
}

// maxListed is how many places a note lists.
const maxListed = 8

func (b *boxing) note() diag.Note {
	text := fmt.Sprintf("%s is boxed: %s", b.places[0], cmp.Or(b.cause.Why, "it comes from a boxed value"))
	if others := b.places[1:]; len(others) > maxListed {
		text += fmt.Sprintf("; that also boxes %s and %d more", strings.Join(others[:maxListed], ", "), len(others)-maxListed)
	} else if len(others) > 0 {
		text += "; that also boxes " + strings.Join(others, ", ")
	}
	return diag.Note{Pos: b.pos, Msg: text}
}

// boxingNotes has one note for each cause.
func (c *checker) boxingNotes() (notes []diag.Note) {
	for _, b := range c.boxings {
		notes = append(notes, b.note())
	}
	return notes
}

// noteBoxes records the parts of a type that have just become boxed. A boxed type
// spreads as the very same pointer, and so tells where it came from.
func (c *checker) noteBoxes(name string, before, after *Type) {
	before = before.structured()
	after = after.structured()
	switch {
	case before.Kind == Boxed || after.Kind == Union || name == "":
	case after.Kind == Boxed:
		i := slices.IndexFunc(c.boxings, func(b *boxing) bool { return b.cause == after })
		if i < 0 && after.Why == "" && len(c.boxings) == 1 {
			i = 0
		}
		if i < 0 {
			c.boxings = append(c.boxings, &boxing{after, c.pos, []string{name}})
		} else {
			c.boxings[i].places = append(c.boxings[i].places, name)
		}
	case after.Kind == Record:
		for _, field := range after.Names {
			c.noteBoxes(name+"."+field, before.Field(field), after.Field(field))
		}
	case after.Parts() != nil:
		if after.Key != nil {
			c.noteBoxes("each key of "+name, before.keys(), after.Key)
		}
		if after.Kind != Tuple || slices.ContainsFunc(after.Items, func(t *Type) bool { return t.Kind == Boxed }) {
			c.noteBoxes(name+"[_]", before.Values(), after.Values())
		}
	}
}
