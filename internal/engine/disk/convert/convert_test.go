package convert

import (
	"strings"
	"testing"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

func TestConversionMatchesSymbolsAndShapesByName(t *testing.T) {
	integer, symbol, text := &schema.Type{Kind: schema.Int}, &schema.Type{Kind: schema.Symbol}, &schema.Type{Kind: schema.Bytes}
	boxed := &schema.Type{Kind: schema.Boxed}
	record := func(shapes ...[]schema.Field) *schema.Type { return &schema.Type{Kind: schema.Record, Shapes: shapes} }
	log := func(elem *schema.Type) *schema.Type { return &schema.Type{Kind: schema.Log, Elem: elem} }
	table := func(key *schema.Type) *schema.Type { return &schema.Type{Kind: schema.Func, Key: key, Elem: boxed} }
	put, del := []schema.Field{{Name: "n", Type: integer}, {Name: "op", Type: symbol}}, []schema.Field{{Name: "op", Type: symbol}}
	nullable := &schema.Type{Kind: schema.Optional, Elem: record(del, put), Absent: "NULL"}
	union := &schema.Type{Kind: schema.Union, Shapes: [][]schema.Field{{{Name: "integer", Type: integer}}, {{Name: "string", Type: text}}}}
	from := &schema.Schema{Symbols: []schema.Literal{{Text: "put"}, {Text: "gone"}}}
	to := &schema.Schema{Symbols: []schema.Literal{{Text: "del"}, {Text: "new"}, {Text: "put"}}}

	for _, test := range []struct {
		from, to          *schema.Type
		in, want, refusal string
	}{
		{from: log(record(put)), to: log(record(del, put)), in: "\x08\x02\x06\x00\x04\x00", want: "\x08\x02\x01\x06\x02\x01\x04\x02"},
		{from: table(symbol), to: table(text), in: "\x01\x01\x05\x02\x01\x03\x01x", want: "\x01\x04gone\x05\x02\x01\x03\x01x"},
		{from: integer, to: &schema.Type{Kind: schema.Optional, Elem: integer}, in: "\x06", want: "\x01\x06"},
		{from: log(record(put)), to: log(record(del)), in: "\x08\x00", want: "\x08\x00"},
		{from: log(record(put)), to: log(record(del)), in: "\x08\x01\x06\x00", refusal: "the fields n, op"},
		{from: symbol, to: symbol, in: "\x01", refusal: `"gone" is no longer`},
		{from: boxed, to: nullable, in: "\x04\x04NULL", want: "\x00"},
		{from: boxed, to: nullable, in: "\x07\x02\x03\x02op\x03\x03put\x03\x01n\x02\x06", want: "\x01\x01\x06\x02"},
		{from: boxed, to: &schema.Type{Kind: schema.Func, Key: integer, Elem: text}, in: "\x05\x01\x03\x01x", want: "\x01\x02\x01x"},
		{from: boxed, to: nullable, in: "\x02\x06", refusal: "a stored value is no record"},
		{from: boxed, to: union, in: "\x03\x01x", want: "\x01\x01x"},
		{from: union, to: integer, in: "\x00\x06", want: "\x06"},
		{from: boxed, to: union, in: "\x01", refusal: "a stored value is no union"},
		{from: text, to: integer, in: "\x00", refusal: "a stored value is no int"},
	} {
		c := converter{from: from, to: to, in: wire.NewReader(test.in)}
		c.value(test.from, test.to)
		if test.refusal != "" && (c.err == nil || !strings.Contains(c.err.Error(), test.refusal)) ||
			test.refusal == "" && (c.err != nil || string(c.out) != test.want || c.in.Rest() != "") {
			t.Errorf("%q became %q, with error %v", test.in, c.out, c.err)
		}
	}
}

func TestDurableVariablesOfOneNameKeepTheirOwnData(t *testing.T) {
	x, volatile := schema.Var{Name: "x", Process: "P", Durable: true}, schema.Var{Name: "x", Process: "P"}
	old := []schema.Var{x, x}
	for i, want := range []int{1, 3} {
		if got, err := counterpart(old, []schema.Var{volatile, x, volatile, x}, i); got != want || err != nil {
			t.Errorf("variable %d goes to %d, %v", i, got, err)
		}
	}
	for _, changed := range [][]schema.Var{{x, volatile}, {x, x, x}} {
		if _, err := counterpart(old, changed, 0); err == nil {
			t.Errorf("%v is taken for %v", changed, old)
		}
	}
}
