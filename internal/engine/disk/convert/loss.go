package convert

import (
	"fmt"
	"slices"
	"strings"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// A model has tried a migration on a few values only. These are the tests that the stored ones must pass.

// requireRoundTrip refuses the result of undoing migrations unless running them again gives the stored data.
func (t transfer) requireRoundTrip(stored, undone []variable) error {
	again := emptied(stored)
	if err := (transfer{t.to, t.from, t.index, t.versions}).carry(undone, again); err != nil {
		return fmt.Errorf("going back would lose data, since it could not be migrated again: %w", err)
	}
	var initial []variable
	for i, v := range stored {
		if !v.Durable || v.source != nil {
			continue
		}
		if again[i].encoded != "" {
			if !isSame(t.from, v.Type, v.encoded, again[i].encoded) {
				return fmt.Errorf("going back would lose data: %s has a value that the migrations do not give again once they are undone", v.Name)
			}
			continue
		}
		if initial == nil {
			initial = emptied(stored)
			if err := t.fillInitial(initial); err != nil {
				return fmt.Errorf("going back would give up %s, which may hold data: %w", v.Name, err)
			}
		}
		if initial[i].encoded == "" || !isSame(t.from, v.Type, v.encoded, initial[i].encoded) {
			return fmt.Errorf("going back would lose data: %s no longer has its initial value, and this design has no place for it", v.Name)
		}
	}
	return nil
}

// emptied gives the variables without their values.
func emptied(vars []variable) []variable {
	vars = slices.Clone(vars)
	for i := range vars {
		vars[i] = variable{Var: vars[i].Var}
	}
	return vars
}

// fillInitial gives the source's durable variables their initial values.
func (t transfer) fillInitial(vars []variable) error {
	build, state, err := t.versions.Initial(t.from, t.index)
	if err != nil {
		return err
	}
	initial, err := split(varsOf(build, t.index), state)
	if err != nil {
		return err
	}
	return transfer{build, t.from, t.index, t.versions}.carry(initial, vars)
}

func isSame(s *schema.Schema, t *schema.Type, a, b string) bool {
	return a == b || identity(s, t, a) == identity(s, t, b)
}

// identity reads the first value of an encoding. The result is the same for equal values, whatever the order of their members and keys.
func identity(s *schema.Schema, t *schema.Type, encoded string) string {
	return (&converter{from: s, in: wire.NewReader(encoded)}).read(t).identity()
}

func (v untyped) identity() string {
	entries := make([]string, len(v.items))
	for i, item := range v.items {
		entries[i] = item.identity()
		if v.tag != schema.TagSet {
			entries[i] = v.keys[i].identity() + entries[i]
		}
	}
	slices.Sort(entries)
	head := wire.AppendString(wire.AppendInt([]byte{byte(v.tag)}, v.number), v.text)
	return string(wire.AppendUint(head, uint64(len(entries)))) + strings.Join(entries, "")
}

// keySet is the keys of a function, or the members of a set, that a converter has written. A nil one watches nothing.
type keySet struct {
	*converter
	key  *schema.Type
	seen map[string]bool
}

// newKeys watches a container of type t, if two of its keys could become one. Only records that gain or lose fields can.
func (c *converter) newKeys(t *schema.Type) *keySet {
	key := t.Key
	if t.Kind == schema.Set {
		key = t.Elem
	}
	if c.route == nil || len(c.fields) == 0 || !key.HasRecords() {
		return nil
	}
	return &keySet{c, key, map[string]bool{}}
}

// add takes the key of the entry that has just been written from an offset on.
func (k *keySet) add(start int) {
	if k == nil || k.in.Bad() {
		return
	}
	id := identity(k.to, k.key, string(k.out[start:]))
	if k.seen[id] {
		k.fail("two keys of a function, or two members of a set, would become one")
	}
	k.seen[id] = true
}

// hasAll reports whether a shape has a place for each of some fields.
func hasAll(shape, fields []schema.Field) bool {
	return !slices.ContainsFunc(fields, func(f schema.Field) bool {
		return !slices.ContainsFunc(shape, func(place schema.Field) bool { return place.Name == f.Name })
	})
}
