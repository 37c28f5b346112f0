package host

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"instep/runtime/node"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// wireName names all that two hosts must agree on to read each other's messages.
// Designs that differ only in their steps or variables have the same one, so they can replace each other host by host.
func wireName(s *schema.Schema) string {
	links := schema.Schema{Symbols: s.Symbols, Nodes: s.Nodes}
	for _, r := range s.Resources {
		if r.Kind != node.KindLink && r.Kind != node.KindReliable {
			r = schema.Resource{}
		}
		links.Resources = append(links.Resources, r)
	}
	text, _ := json.Marshal(links) // its types cannot fail
	return fmt.Sprintf("%s with messages %016x", s.Design, xxh3.Hash(text))
}

// convert re-encodes the state of node index for a changed design. Durable variables
// are matched by name. The others, and new ones, get their initial values.
func convert(old *schema.Schema, state string, d *node.Design, index int) (string, error) {
	if len(old.Nodes) != len(d.Schema.Nodes) {
		return "", fmt.Errorf("that had %d nodes", len(old.Nodes))
	}
	var initial strings.Builder
	if err := node.Encode(&initial, d.New(index).Snapshot()); err != nil {
		return "", err
	}
	from, to := old.Roles[old.Nodes[index].Role].Vars, d.Schema.Roles[d.Schema.Nodes[index].Role].Vars
	stored, err := splitState(old, from, state)
	if err != nil {
		return "", err
	}
	values, err := splitState(d.Schema, to, initial.String())
	if err != nil {
		return "", err
	}
	for i, v := range from {
		if !v.Durable {
			continue
		}
		j, err := counterpart(from, to, i)
		if err != nil {
			return "", err
		}
		c := converter{from: old, to: d.Schema, in: wire.NewReader(stored[i])}
		if c.value(v.Type, to[j].Type); c.err != nil {
			return "", fmt.Errorf("variable %s cannot be converted: %w", v.Name, c.err)
		}
		values[j] = string(c.out)
	}
	return strings.Join(values, ""), nil
}

// counterpart finds the durable variable from[i] in to. A process and its procedures may
// have several of one name. Those are matched in order, and their number may not change.
func counterpart(from, to []schema.Var, i int) (int, error) {
	namesakes := func(vars []schema.Var) (found []int) {
		for j, v := range vars {
			if v.Durable && v.Name == from[i].Name && v.Process == from[i].Process {
				found = append(found, j)
			}
		}
		return found
	}
	old, now := namesakes(from), namesakes(to)
	if len(now) == 0 {
		return 0, fmt.Errorf("this one has no durable variable %s to hold its data", from[i].Name)
	} else if len(now) != len(old) {
		return 0, fmt.Errorf("this one has %d durable variables named %s, where that had %d", len(now), from[i].Name, len(old))
	}
	return now[slices.Index(old, i)], nil
}

// splitState cuts an encoded state into its variables.
func splitState(s *schema.Schema, vars []schema.Var, state string) ([]string, error) {
	c := converter{from: s, to: s, in: wire.NewReader(state)}
	values := make([]string, len(vars))
	for i, v := range vars {
		at := c.in.Offset()
		c.value(v.Type, v.Type)
		values[i], c.out = state[at:c.in.Offset()], c.out[:0]
	}
	if c.err != nil || c.in.Bad() || c.in.Rest() != "" {
		return nil, errors.New("its state does not fit its schema")
	}
	return values, nil
}

// converter copies values from one schema's encoding to another's.
type converter struct {
	from, to *schema.Schema
	in       wire.Reader
	out      []byte
	err      error
}

func (c *converter) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	c.in.Fail()
}

func (c *converter) count() int {
	n := c.in.Count()
	c.out = wire.AppendUint(c.out, uint64(n))
	return n
}

func (c *converter) value(from, to *schema.Type) {
	switch {
	case c.in.Bad():
		return
	case needsRecasting(from, to):
		c.write(c.read(from), to)
		return
	case to.Kind == schema.Optional && from.Kind != schema.Optional:
		c.out = wire.AppendBool(c.out, true)
		c.value(from, to.Elem)
		return
	case from.Kind == schema.Symbol && (to.Kind == schema.Symbol || to.Kind == schema.Bytes):
		c.symbol(to.Kind)
		return
	case from.Kind != to.Kind || len(from.Items) != len(to.Items):
		c.fail("a stored %s is now another %s", from.Kind, to.Kind)
		return
	}
	switch from.Kind {
	case schema.Bool:
		c.out = append(c.out, c.in.Byte())
	case schema.Int:
		c.out = wire.AppendInt(c.out, c.in.Int())
	case schema.Bytes:
		c.out = wire.AppendString(c.out, c.in.Text())
	case schema.Log, schema.Seq, schema.Set, schema.Func:
		if from.Kind == schema.Log {
			c.out = wire.AppendInt(c.out, c.in.Int())
		}
		for range c.count() {
			if from.Kind == schema.Func {
				c.value(from.Key, to.Key)
			}
			c.value(from.Elem, to.Elem)
		}
	case schema.Tuple:
		for i := range from.Items {
			c.value(from.Items[i], to.Items[i])
		}
	case schema.Record:
		c.record(from.Shapes, to.Shapes)
	case schema.Optional:
		present := c.in.Bool()
		if c.out = wire.AppendBool(c.out, present); present {
			c.value(from.Elem, to.Elem)
		}
	default:
		c.boxed()
	}
}

func (c *converter) symbol(to schema.Kind) {
	i := c.in.Uint()
	if i >= uint64(len(c.from.Symbols)) {
		c.in.Fail()
		return
	}
	c.literal(c.from.Symbols[i], to)
}

func (c *converter) literal(literal schema.Literal, to schema.Kind) {
	if j := slices.Index(c.to.Symbols, literal); j >= 0 && to == schema.Symbol {
		c.out = wire.AppendUint(c.out, uint64(j))
	} else if to == schema.Bytes && !literal.Model {
		c.out = wire.AppendString(c.out, literal.Text)
	} else {
		c.fail("the stored value %q is no longer in the design", literal.Text)
	}
}

func (c *converter) record(from, to [][]schema.Field) {
	var i uint64
	if len(from) > 1 {
		i = c.in.Uint()
	}
	if i >= uint64(len(from)) {
		c.in.Fail()
		return
	}
	j := slices.IndexFunc(to, func(shape []schema.Field) bool {
		return slices.EqualFunc(shape, from[i], func(a, b schema.Field) bool { return a.Name == b.Name })
	})
	if j < 0 {
		var names []string
		for _, f := range from[i] {
			names = append(names, f.Name)
		}
		c.fail("a stored record has the fields %s, and none there has just those now", strings.Join(names, ", "))
		return
	}
	if len(to) > 1 {
		c.out = wire.AppendUint(c.out, uint64(j))
	}
	for k, f := range from[i] {
		c.value(f.Type, to[j][k].Type)
	}
}

func (c *converter) boxed() {
	tag := schema.Tag(c.in.Byte())
	c.out = append(c.out, byte(tag))
	switch tag {
	case schema.TagFalse, schema.TagTrue:
	case schema.TagInt:
		c.out = wire.AppendInt(c.out, c.in.Int())
	case schema.TagString, schema.TagModel:
		c.out = wire.AppendString(c.out, c.in.Text())
	case schema.TagSeq, schema.TagSet, schema.TagFunc:
		for range c.count() {
			if c.boxed(); tag == schema.TagFunc {
				c.boxed()
			}
		}
	default:
		c.in.Fail()
	}
}
