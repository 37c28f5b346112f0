// Package convert carries a node's state and messages from one version of a design to another.
// Variables, literals, fields and links are matched by name, so each keeps its identity
// whatever number a compiler has given it. A design's migrations say what names cannot.
package convert

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/runtime/node"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Runner computes a rule of a design. It takes the boxed record of what the rule reads, and gives a boxed value.
type Runner func(design *schema.Schema, rule int, read string) (string, error)

// variable is a stored value on its way to another design.
type variable struct {
	schema.Var
	encoded string
}

// State re-encodes the state of node index for the design d. Durable variables are
// migrated, and then matched by name. The others, and new ones, get their initial values.
func State(old *schema.Schema, state string, d *node.Design, index int, run Runner) (string, error) {
	if len(old.Nodes) != len(d.Schema.Nodes) {
		return "", fmt.Errorf("that had %d nodes", len(old.Nodes))
	}
	route, err := schema.RouteBetween(old, d.Schema)
	if err != nil {
		return "", err
	}
	var initial strings.Builder
	if err := node.Encode(&initial, d.New(index).Snapshot()); err != nil {
		return "", err
	}
	to := d.Schema.Roles[d.Schema.Nodes[index].Role].Vars
	fresh, err := split(to, initial.String())
	if err != nil {
		return "", err
	}
	stored, err := split(old.Roles[old.Nodes[index].Role].Vars, state)
	if err != nil {
		return "", err
	}
	stored = slices.DeleteFunc(stored, func(v variable) bool { return !v.Durable })
	if err := requireKnownLevel(old, stored, d.Schema); err != nil {
		return "", err
	}
	m := migrator{converter: newConverter(old, d.Schema), run: run, owner: route.Owner, stored: stored, made: map[string]string{}, target: to}
	for _, stage := range route.Stages {
		if err := m.apply(stage); err != nil {
			return "", fmt.Errorf("migration %s: %w", stage.Name, err)
		}
	}
	if err := m.fill(fresh, route); err != nil {
		return "", err
	}
	var converted strings.Builder
	for _, v := range fresh {
		converted.WriteString(v.encoded)
	}
	return converted.String(), nil
}

// requireKnownLevel refuses data that depends on features which the design lacks.
func requireKnownLevel(old *schema.Schema, stored []variable, s *schema.Schema) error {
	for _, v := range stored {
		if v.Name != schema.LevelVar || v.Type.Kind != schema.Int || s.Level >= old.Level {
			continue
		}
		in := wire.NewReader(v.encoded)
		if level := in.Int(); level > s.Level {
			return fmt.Errorf("its data uses features of level %d, and this design knows only level %d; `instep upgrade` on the running cluster turns them off first", level, s.Level)
		}
	}
	return nil
}

// split cuts an encoded state into its variables.
func split(vars []schema.Var, state string) ([]variable, error) {
	in := wire.NewReader(state)
	values := make([]variable, len(vars))
	for i, v := range vars {
		at := in.Offset()
		v.Type.Skip(&in)
		if in.Bad() {
			break
		}
		values[i] = variable{v, state[at:in.Offset()]}
	}
	if in.Bad() || in.Rest() != "" {
		return nil, errors.New("its state does not fit its schema")
	}
	return values, nil
}

// migrator takes one node's durable variables through migrations.
type migrator struct {
	*converter
	run    Runner
	owner  *schema.Schema // of the rules
	stored []variable
	made   map[string]string // boxed, by name; they take the place of stored ones
	target []schema.Var
}

// apply runs the rules of one stage. All of them read the variables as they were before it.
func (m *migrator) apply(stage schema.Stage) error {
	made := map[string]string{}
	for _, rule := range stage.Rules {
		read, err := m.arguments(rule)
		if errors.Is(err, errNotStored) && !slices.ContainsFunc(m.target, func(v schema.Var) bool { return v.Durable && v.Name == rule.Var }) {
			continue // the rule is for another kind of node
		} else if err != nil {
			return fmt.Errorf("%s: %w", rule.Var, err)
		}
		made[rule.Var], err = m.run(m.owner, rule.Number, read)
		if err != nil {
			return fmt.Errorf("%s: %w", rule.Var, err)
		}
	}
	maps.Copy(m.made, made)
	return nil
}

var errNotStored = errors.New("the data has no such variable")

// arguments is the boxed record of the variables that a rule reads.
func (m *migrator) arguments(rule schema.Rule) (string, error) {
	record := wire.AppendUint([]byte{byte(schema.TagFunc)}, uint64(len(rule.Reads)))
	for _, name := range rule.Reads {
		record = wire.AppendString(append(record, byte(schema.TagString)), name)
		if boxed, ok := m.made[name]; ok {
			record = append(record, boxed...)
			continue
		}
		i := slices.IndexFunc(m.stored, func(v variable) bool { return v.Name == name })
		if i < 0 {
			return "", fmt.Errorf("it reads %s, and %w", name, errNotStored)
		} else if slices.ContainsFunc(m.stored[i+1:], func(v variable) bool { return v.Name == name }) {
			return "", fmt.Errorf("it reads %s, and the node has several variables of that name", name)
		}
		boxed, err := m.whole(m.stored[i].encoded, m.stored[i].Type, boxedType)
		if err != nil {
			return "", err
		}
		record = append(record, boxed...)
	}
	return string(record), nil
}

// fill puts the data in place of the target's initial values.
func (m *migrator) fill(fresh []variable, route schema.Route) error {
	put := func(i int, encoded string, t *schema.Type) error {
		converted, err := m.whole(encoded, t, fresh[i].Type)
		if err != nil {
			return fmt.Errorf("variable %s cannot be converted: %w", fresh[i].Name, err)
		}
		fresh[i].encoded = string(converted)
		return nil
	}
	from := make([]schema.Var, len(m.stored))
	for i, v := range m.stored {
		from[i] = v.Var
	}
	for i, v := range m.stored {
		kept := slices.ContainsFunc(m.target, func(t schema.Var) bool { return t.Durable && t.Name == v.Name })
		if _, replaced := m.made[v.Name]; replaced || !kept && route.Drops(v.Name) {
			continue
		}
		j, err := counterpart(from, m.target, i)
		if err != nil {
			return err
		}
		if err := put(j, v.encoded, v.Type); err != nil {
			return err
		}
	}
	for i, v := range fresh {
		if boxed, ok := m.made[v.Name]; ok && v.Durable {
			if err := put(i, boxed, boxedType); err != nil {
				return err
			}
		}
	}
	return nil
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
	old := namesakes(from)
	now := namesakes(to)
	if len(now) == 0 {
		return 0, fmt.Errorf("this one has no durable variable %s to hold its data, and no [[migration]] in instep.toml reads or drops it", from[i].Name)
	} else if len(now) != len(old) {
		return 0, fmt.Errorf("this one has %d durable variables named %s, where that had %d", len(now), from[i].Name, len(old))
	}
	return now[slices.Index(old, i)], nil
}
