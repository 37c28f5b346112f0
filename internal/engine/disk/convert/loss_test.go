package convert

import (
	"strings"
	"testing"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// cents has the rules 100 * x and x \div 100, and a node whose initial state is two zeros.
type cents struct{}

func (cents) Rule(_ *schema.Schema, rule int, read string) (string, error) {
	record := (&converter{in: wire.NewReader(read)}).read(boxedType)
	n := record.items[0].number
	return string(wire.AppendInt([]byte{byte(schema.TagInt)}, []int64{100 * n, n / 100}[rule])), nil
}

func (cents) Initial(s *schema.Schema, _ int) (*schema.Schema, string, error) {
	return s, ints(0, 0), nil
}

func ints(all ...int64) string {
	var b []byte
	for _, n := range all {
		b = wire.AppendInt(b, n)
	}
	return string(b)
}

// storing is a design of one node, whose durable variables are x, y and so on.
func storing(migrations []schema.Migration, types ...*schema.Type) *schema.Schema {
	s := &schema.Schema{Roles: make([]schema.Role, 1), Nodes: make([]schema.Node, 1), Migrations: migrations,
		Symbols: []schema.Literal{{Text: "NULL", Model: true}}}
	for i, t := range types {
		s.Roles[0].Vars = append(s.Roles[0].Vars, schema.Var{Name: "xy"[i : i+1], Type: t, Durable: true})
	}
	return s
}

func TestAConversionThatWouldLoseDataIsRefused(t *testing.T) {
	integer := &schema.Type{Kind: schema.Int}
	owner := []schema.Field{{Name: "owner", Type: integer}}
	withPot := []schema.Field{owner[0], {Name: "pot", Type: integer}}
	record := func(shapes ...[]schema.Field) *schema.Type { return &schema.Type{Kind: schema.Record, Shapes: shapes} }
	table := func(key *schema.Type) *schema.Type { return &schema.Type{Kind: schema.Func, Key: key, Elem: integer} }
	set := func(member *schema.Type) *schema.Type { return &schema.Type{Kind: schema.Set, Elem: member} }
	pot := func(start int64) schema.Migration {
		return schema.Migration{Name: ints(start), Fields: schema.Fields{"pot": wire.AppendInt([]byte{byte(schema.TagInt)}, start)}}
	}
	pots := []schema.Migration{pot(0)}
	scaled := []schema.Migration{{Name: "cents",
		Forward: []schema.Rule{{Var: "x", Reads: []string{"x"}}}, Back: []schema.Rule{{Var: "x", Reads: []string{"x"}, Number: 1}}}}
	chained := []schema.Migration{
		{Name: "tips", Forward: []schema.Rule{{Var: "x", Reads: []string{"tips", "x"}}}},
		{Name: "rename", Forward: []schema.Rule{{Var: "cents", Reads: []string{"x"}}}}}
	renamed := func(s *schema.Schema) *schema.Schema {
		s.Roles[0].Vars[0].Name = "cents"
		return s
	}
	dropped := []schema.Migration{{Name: "gone", Drops: []string{"y"}}}

	for name, test := range map[string]struct {
		from, to              *schema.Schema
		stored, want, refusal string
	}{
		"whole euros":             {from: storing(scaled, integer), to: storing(nil, integer), stored: ints(1100), want: ints(11)},
		"odd cents":               {from: storing(scaled, integer), to: storing(nil, integer), stored: ints(1099), refusal: "x has a value"},
		"an unused new variable":  {from: storing(scaled, integer, integer), to: storing(nil, integer), stored: ints(100, 0), want: ints(1)},
		"a used new variable":     {from: storing(scaled, integer, integer), to: storing(nil, integer), stored: ints(100, 7), refusal: "y no longer has"},
		"an unused new field":     {from: storing(pots, record(withPot)), to: storing(nil, record(owner)), stored: ints(5, 0), want: ints(5)},
		"a used new field":        {from: storing(pots, record(withPot)), to: storing(nil, record(owner)), stored: ints(5, 1), refusal: "x has a value"},
		"a field lost forward":    {from: storing(nil, record(withPot)), to: storing(pots, record(owner)), stored: ints(5, 25), refusal: "the fields owner, pot"},
		"a field with two starts": {from: storing(nil, record(owner)), to: storing(append(pots, pot(1)), record(withPot)), stored: ints(5), refusal: "two migrations"},
		"a rule after a new field": {from: storing(nil, record(owner)), to: storing(append(pots, scaled...), record(withPot)),
			stored: ints(5), refusal: "would not yet have the fields"},
		"a rule that reads no record": {from: storing(nil, integer, record(owner)), to: storing(append(pots, scaled...), integer, record(withPot)),
			stored: ints(3, 5), want: ints(300, 5, 0)},
		"keys that stay apart": {from: storing(pots, table(record(withPot))), to: storing(nil, table(record(owner))),
			stored: "\x02" + ints(5, 0, 100, 6, 0, 30), want: "\x02" + ints(5, 100, 6, 30)},
		"keys that merge back": {from: storing(pots, table(record(withPot))), to: storing(nil, table(record(owner))),
			stored: "\x02" + ints(5, 0, 100, 5, 1, 30), refusal: "become one"},
		"members that merge forward": {from: storing(nil, set(record(owner, withPot))), to: storing(pots, set(record(withPot))),
			stored: "\x02\x00" + ints(5) + "\x01" + ints(5, 0), refusal: "become one"},
		"a rule that needs a skipped one": {from: storing(nil, integer), to: renamed(storing(chained, integer)), stored: ints(7), refusal: "cannot make: it reads tips"},
		"a drop":                          {from: storing(nil, integer, integer), to: storing(dropped, integer), stored: ints(1, 2), want: ints(1)},
		"a drop undone":                   {from: storing(dropped, integer), to: storing(nil, integer, integer), stored: ints(1), refusal: "no back.y"},
		"a drop of what is kept":          {from: storing(nil, integer, integer), to: storing(dropped, integer, integer), stored: ints(1, 2), refusal: "forward.y"},
		"an unexpected NULL": {from: storing(nil, &schema.Type{Kind: schema.Symbol}), to: storing(nil, &schema.Type{Kind: schema.Symbol, NoModel: true}),
			stored: "\x00", refusal: "never puts there"},
		"an expected NULL": {from: storing(nil, &schema.Type{Kind: schema.Symbol}), to: storing(nil, &schema.Type{Kind: schema.Symbol, NoModel: true, Absent: "NULL"}),
			stored: "\x00", want: "\x00"},
	} {
		initial := ""
		for _, v := range varsOf(test.to, 0) {
			initial += "\x00"
			if v.Type.Kind == schema.Record {
				initial += strings.Repeat("\x00", len(v.Type.Shapes[0])-1)
			}
		}
		got, err := transfer{test.from, test.to, 0, cents{}}.state(test.stored, initial)
		if got != test.want || (err != nil) != (test.refusal != "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%s: it gave %q, with error %v", name, got, err)
		}
	}
}
