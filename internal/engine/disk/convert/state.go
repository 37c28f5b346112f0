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

// Versions computes what only the binary of a version of the design can.
type Versions interface {
	// Rule takes the boxed record of what a rule reads, and gives a boxed value.
	Rule(design *schema.Schema, rule int, read string) (string, error)
	// Initial is what the function of that name gives in a build of that design, whose schema it also gives.
	Initial(design *schema.Schema, index int) (*schema.Schema, string, error)
}

// variable is a stored value on its way to another design.
type variable struct {
	schema.Var
	encoded string
	// One that is too large to hold has a source that begins with it or, once it is converted, a flow.
	source Source
	flow   flow
}

// Initial encodes the initial state of node index.
func Initial(d *node.Design, index int) (string, error) {
	var initial strings.Builder
	err := node.Encode(&initial, d.New(index).Snapshot())
	return initial.String(), err
}

// begin prepares the change of node index to the design d, and gives its initial state there.
func begin(old *schema.Schema, d *node.Design, index int, versions Versions) (t transfer, initial string, err error) {
	if len(old.Nodes) != len(d.Schema.Nodes) {
		return t, "", fmt.Errorf("that had %d nodes", len(old.Nodes))
	}
	initial, err = Initial(d, index)
	return transfer{old, d.Schema, index, versions}, initial, err
}

// transfer is one node's change from one design to another.
type transfer struct {
	from, to *schema.Schema
	index    int
	versions Versions
}

// variables gives the target's variables, with the stored data in them.
func (t transfer) variables(stored []variable, initial string) ([]variable, error) {
	fresh, err := split(varsOf(t.to, t.index), initial)
	if err != nil {
		return nil, err
	}
	if err := requireKnownLevel(t.from, durable(stored), t.to); err != nil {
		return nil, err
	}
	if err := t.carry(stored, fresh); err != nil {
		return nil, err
	}
	if t.from.IsAfter(t.to) {
		return fresh, t.requireRoundTrip(stored, fresh)
	}
	return fresh, nil
}

// carry puts the data of the source's durable variables in the target's. Those that get none stay as they are.
func (t transfer) carry(source, target []variable) error {
	route, err := schema.RouteBetween(t.from, t.to)
	if err != nil {
		return err
	} else if err := route.RequireWhole(); err != nil {
		return err
	}
	stored, err := t.renumbered(durable(source))
	if err != nil {
		return err
	}
	m := migrator{converter: newConverter(t.from, t.to), versions: t.versions,
		stored: stored, made: map[string]string{}, unmade: map[string]error{}, target: varsOf(t.to, t.index)}
	m.route = &route
	for _, stage := range route.Stages {
		if err := m.apply(stage); err != nil {
			return fmt.Errorf("migration %s: %w", stage.Name, err)
		}
	}
	return m.fill(target)
}

func varsOf(s *schema.Schema, index int) []schema.Var { return s.Roles[s.Nodes[index].Role].Vars }

func durable(vars []variable) []variable {
	return slices.DeleteFunc(slices.Clone(vars), func(v variable) bool { return !v.Durable })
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

var errMisfit = errors.New("its state does not fit its schema")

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
		values[i] = variable{Var: v, encoded: state[at:in.Offset()]}
	}
	if in.Bad() || in.Rest() != "" {
		return nil, errMisfit
	}
	return values, nil
}

// migrator takes one node's durable variables through migrations.
type migrator struct {
	*converter
	versions Versions
	stored   []variable
	made     map[string]string // boxed, by name; they take the place of stored ones
	unmade   map[string]error  // why the last rule for a name could not run
	target   []schema.Var
}

// apply runs the rules of one stage. All of them read the variables as they were before it.
func (m *migrator) apply(stage schema.Stage) error {
	made := map[string]string{}
	unmade := map[string]error{}
	for _, rule := range stage.Rules {
		read, err := m.arguments(rule)
		if errors.Is(err, errNotStored) && !slices.ContainsFunc(m.target, func(v schema.Var) bool { return v.Durable && v.Name == rule.Var }) {
			unmade[rule.Var] = err // the rule is for another kind of node, unless a later one needs its result
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %w", rule.Var, err)
		}
		made[rule.Var], err = m.versions.Rule(m.route.Owner, rule.Number, read)
		if err != nil {
			return fmt.Errorf("%s: %w", rule.Var, err)
		}
	}
	for name := range made {
		delete(m.unmade, name)
	}
	maps.Copy(m.made, made)
	maps.Copy(m.unmade, unmade)
	return nil
}

var errNotStored = errors.New("the data has no such variable")

// arguments is the boxed record of the variables that a rule reads.
func (m *migrator) arguments(rule schema.Rule) (string, error) {
	record := wire.AppendUint([]byte{byte(schema.TagFunc)}, uint64(len(rule.Reads)))
	for _, name := range rule.Reads {
		record = wire.AppendString(append(record, byte(schema.TagString)), name)
		if why := m.unmade[name]; why != nil {
			return "", fmt.Errorf("it reads %s, which an earlier migration cannot make: %w", name, why)
		} else if boxed, ok := m.made[name]; ok {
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
func (m *migrator) fill(fresh []variable) error {
	put := func(i int, v variable) (err error) {
		var converted []byte
		if v.source != nil {
			fresh[i].flow, err = m.flowOf(v, fresh[i].Type)
		} else {
			converted, err = m.whole(v.encoded, v.Type, fresh[i].Type)
		}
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
		if _, replaced := m.made[v.Name]; replaced || !kept && m.route.Drops(v.Name) {
			continue
		} else if m.route.GivesUp(v.Name) {
			return fmt.Errorf("a migration drops %s, which this one still stores; give it its new value with forward.%[1]s", v.Name)
		}
		j, err := counterpart(from, m.target, i)
		if err != nil {
			return err
		}
		if v.flow.write != nil {
			continue // this is a round trip, and no migration touches it
		}
		if err := put(j, v); err != nil {
			return err
		}
	}
	for i, v := range fresh {
		if boxed, ok := m.made[v.Name]; ok && v.Durable {
			if err := put(i, variable{Var: schema.Var{Type: boxedType}, encoded: boxed}); err != nil {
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
