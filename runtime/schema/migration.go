package schema

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Migration is one change to what a design stores. Data has been through it if the data's schema lists it.
type Migration struct {
	Name    string `json:"name"`
	Fields  Fields `json:"fields,omitempty"`
	Forward []Rule `json:"forward,omitempty"`
	Back    []Rule `json:"back,omitempty"`
	// Drops lists the durable variables whose data is given up.
	Drops []string `json:"drops,omitempty"`
}

// LevelVar names the stored @status variable that has the level of features which a node's data depends on.
const LevelVar = "level"

// Rule makes one durable variable from others.
type Rule struct {
	Var    string   `json:"var"`
	Reads  []string `json:"reads,omitempty"` // sorted
	Number int      `json:"number"`          // among all the design's rules
}

// Fields has, by name, the fields that a record may gain or lose, with the Boxed value that each starts with.
type Fields map[string][]byte

// FieldsBetween gives the fields of the migrations that only one of two designs has.
func FieldsBetween(a, b *Schema) Fields {
	if len(a.Migrations) > len(b.Migrations) {
		a, b = b, a
	}
	fields := Fields{}
	for _, m := range b.Migrations[len(a.Migrations):] {
		maps.Copy(fields, m.Fields)
	}
	return fields
}

// Fit gives the shape that a record with the stored fields takes, or -1.
// That is the nearest of those which differ from it only in f.
func (f Fields) Fit(stored []Field, shapes [][]Field) int {
	best := -1
	least := 0
	for i, shape := range shapes {
		gained, mayGain := f.lacking(stored, shape)
		if !mayGain {
			continue
		}
		lost, mayLose := f.lacking(shape, stored)
		if mayLose && (best < 0 || gained+lost < least) {
			best = i
			least = gained + lost
		}
	}
	return best
}

// lacking counts the wanted fields that a record does not have, and reports whether f has them all.
func (f Fields) lacking(record, wanted []Field) (count int, known bool) {
	for _, w := range wanted {
		if slices.ContainsFunc(record, func(field Field) bool { return field.Name == w.Name }) {
			continue
		} else if f[w.Name] == nil {
			return 0, false
		}
		count++
	}
	return count, true
}

// HasRecords reports whether a value of type t may hold records that gain or lose fields. t may be nil.
func (t *Type) HasRecords() bool {
	return t != nil && (t.Kind == Record || t.Kind == Union || t.Key.HasRecords() || t.Elem.HasRecords() || slices.ContainsFunc(t.Items, (*Type).HasRecords))
}

// IsAfter reports whether s has more migrations than another design, so that its data goes there only if they are undone.
func (s *Schema) IsAfter(other *Schema) bool { return len(s.Migrations) > len(other.Migrations) }

// Rewritings names the migrations that do more than add fields to records. The result is not nil.
func (s *Schema) Rewritings() []string {
	names := []string{}
	for _, m := range s.Migrations {
		if len(m.Forward)+len(m.Drops) > 0 {
			names = append(names, m.Name)
		}
	}
	return names
}

// Route is the way from one design's data to another's.
type Route struct {
	Owner  *Schema // the design that has the rules
	Back   bool    // migrations are undone
	Stages []Stage

	start, end *Schema
	migrations []Migration // those of the stages
}

// Stage is one migration, in the direction of its route.
type Stage struct {
	Name  string
	Rules []Rule
	spent []string // the variables that need not outlast it
}

// RouteBetween finds the migrations that take data of one design to another, forward or back.
func RouteBetween(from, to *Schema) (Route, error) {
	shared := min(len(from.Migrations), len(to.Migrations))
	for i, m := range from.Migrations[:shared] {
		if other := to.Migrations[i].Name; other != m.Name {
			return Route{}, fmt.Errorf("the data has been through migration %s, and this design has %s in its place; keep earlier migrations in instep.toml, and add new ones after them", m.Name, other)
		}
	}
	route := Route{Owner: to, start: from, end: to, migrations: slices.Concat(from.Migrations[shared:], to.Migrations[shared:])}
	for _, m := range to.Migrations[shared:] {
		route.Stages = append(route.Stages, Stage{m.Name, m.Forward, append(readBy(m.Forward), m.Drops...)})
	}
	for _, m := range slices.Backward(from.Migrations[shared:]) {
		route.Owner = from
		route.Back = true
		route.Stages = append(route.Stages, Stage{m.Name, m.Back, readBy(m.Back)})
	}
	return route, nil
}

// RequireWhole refuses a way back that would leave a variable of the earlier design without its data, or with another meaning,
// and a way forward on which a rule would not read what its author saw, or a record would not gain its field.
func (r Route) RequireWhole() error {
	if !r.Back {
		return cmp.Or(r.requireFieldsLast(), r.requireFieldsGained(), r.requireFieldsEverywhere())
	}
	for _, m := range r.migrations {
		if err := m.requireWayBack(r.Owner, r.end); err != nil {
			return err
		}
	}
	return nil
}

// requireFieldsLast refuses a rule that may read records after another migration has added fields.
// Records gain fields by the types of a design, so only at the end of a route.
func (r Route) requireFieldsLast() error {
	adder := ""
	made := map[string]bool{} // by a rule, which may make records of anything
	for _, m := range r.migrations {
		for _, name := range readBy(m.Forward) {
			if adder != "" && (made[name] || r.start.hasStored(name, (*Type).HasRecords)) {
				return fmt.Errorf("migration %s reads %s, whose records would not yet have the fields of migration %s; "+
					"change to a design with %[3]s before this one", m.Name, name, adder)
			}
		}
		for _, rule := range m.Forward {
			made[rule.Var] = true
		}
		if len(m.Fields) > 0 {
			adder = m.Name
		}
	}
	return nil
}

// requireFieldsGained refuses a new field of stored records that are held as functions or boxes, unless a rule makes their variable.
func (r Route) requireFieldsGained() error {
	added := FieldsBetween(r.start, r.end)
	for _, role := range r.end.Roles {
		for _, v := range role.Vars {
			for _, field := range v.Keyed {
				if added[field] != nil && r.start.Stores(v.Name) && !r.Makes(v.Name) {
					return fmt.Errorf("fields.%s would not reach the records in %s, which are boxed, or which a step assigns to by a computed name; "+
						"give the migration forward.%[2]s and back.%[2]s", field, v.Name)
				}
			}
		}
	}
	return nil
}

// requireFieldsEverywhere refuses a design that has a record both with a new field and without it, in one place.
// Stored and sent records would then not gain the field, though those that new nodes make have it.
func (r Route) requireFieldsEverywhere() error {
	types := map[string]*Type{}
	for _, role := range r.end.Roles {
		for _, v := range role.Vars {
			if v.Durable && r.start.Stores(v.Name) && !r.Makes(v.Name) {
				types[v.Name] = v.Type
			}
		}
	}
	for _, link := range r.end.Resources {
		if link.Expects != nil {
			types[link.Name] = link.Read
		}
	}
	added := FieldsBetween(r.start, r.end)
	for _, name := range slices.Sorted(maps.Keys(types)) {
		if record := added.overlookedIn(types[name]); record != nil {
			return fmt.Errorf("%s can still hold a record with just the fields %q, so those of the earlier design would not gain a migration's fields; "+
				"add them wherever the design builds such a record", name, record)
		}
	}
	return nil
}

// overlookedIn gives the fields of a shape in t that lacks only some of f to be another one there, or nil.
func (f Fields) overlookedIn(t *Type) (names []string) {
	if t == nil {
		return nil
	}
	inner := append([]*Type{t.Key, t.Elem}, t.Items...)
	for _, shape := range t.Shapes {
		names = names[:0]
		for _, field := range shape {
			names, inner = append(names, field.Name), append(inner, field.Type)
		}
		for _, other := range t.Shapes {
			if gained, mayGain := f.lacking(shape, other); mayGain && gained > 0 && len(shape)+gained == len(other) {
				return names
			}
		}
	}
	for _, t := range inner {
		if names := f.overlookedIn(t); names != nil {
			return names
		}
	}
	return nil
}

func (m Migration) requireWayBack(later, earlier *Schema) error {
	lost := append(slices.DeleteFunc(readBy(m.Forward), later.Stores), m.Drops...)
	for _, rule := range m.Forward {
		lost = append(lost, rule.Var)
	}
	for _, name := range lost {
		if earlier.Stores(name) && !slices.ContainsFunc(m.Back, func(r Rule) bool { return r.Var == name }) {
			return fmt.Errorf("the data has been through migration %s, which this design lacks, and which has no back.%s to undo it", m.Name, name)
		}
	}
	return nil
}

func readBy(rules []Rule) (names []string) {
	for _, rule := range rules {
		names = append(names, rule.Reads...)
	}
	return names
}

// Drops reports whether the design at the route's end may lack a durable variable.
// On the way back it may lack any, if nothing is lost with it. Only the stored data can show that.
func (r Route) Drops(name string) bool {
	return r.Back || slices.ContainsFunc(r.Stages, func(s Stage) bool { return slices.Contains(s.spent, name) })
}

// Makes reports whether one of the route's rules makes a variable.
func (r Route) Makes(name string) bool {
	return slices.ContainsFunc(r.Stages, func(s Stage) bool {
		return slices.ContainsFunc(s.Rules, func(rule Rule) bool { return rule.Var == name })
	})
}

// GivesUp reports whether a way forward has a migration that lists a variable under drop.
func (r Route) GivesUp(name string) bool {
	return !r.Back && slices.ContainsFunc(r.migrations, func(m Migration) bool { return slices.Contains(m.Drops, name) })
}

// Disputes reports whether two of the route's migrations give a field different values.
func (r Route) Disputes(field string) bool {
	var first []byte
	for _, m := range r.migrations {
		if value := m.Fields[field]; first == nil {
			first = value
		} else if value != nil && !bytes.Equal(value, first) {
			return true
		}
	}
	return false
}

// Stores reports whether some node has a durable variable of this name.
func (s *Schema) Stores(name string) bool {
	return s.hasStored(name, func(*Type) bool { return true })
}

func (s *Schema) hasStored(name string, ofType func(*Type) bool) bool {
	return slices.ContainsFunc(s.Roles, func(r Role) bool {
		return slices.ContainsFunc(r.Vars, func(v Var) bool { return v.Durable && v.Name == name && ofType(v.Type) })
	})
}

// Counterpart gives the number that another version of the design has for resource res, or -1.
func (s *Schema) Counterpart(res int, other *Schema) int {
	r := s.Resources[res]
	return slices.IndexFunc(other.Resources, func(o Resource) bool {
		return o.Name == r.Name && o.Kind == r.Kind && slices.Equal(o.Addresses, r.Addresses)
	})
}
