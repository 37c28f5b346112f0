package convert

import (
	"testing"

	"instep/runtime/schema"
)

func TestMessagesKeepTheirMeaningBetweenVersions(t *testing.T) {
	integer, symbol := &schema.Type{Kind: schema.Int}, &schema.Type{Kind: schema.Symbol}
	link := func(name string, fields ...schema.Field) schema.Resource {
		message := &schema.Type{Kind: schema.Record, Shapes: [][]schema.Field{fields}}
		return schema.Resource{Name: name, Kind: "link", Read: message, Write: message}
	}
	op, expires := schema.Field{Name: "op", Type: symbol}, schema.Field{Name: "expires", Type: integer}
	old := &schema.Schema{Symbols: []schema.Literal{{Text: "set"}}, Resources: []schema.Resource{link("net", op)}}
	next := &schema.Schema{
		Symbols:    []schema.Literal{{Text: "debit"}, {Text: "set"}},
		Resources:  []schema.Resource{link("gossip", op), link("net", expires, op)},
		Migrations: []schema.Migration{{Name: "expiry", Fields: schema.Fields{"expires": {byte(schema.TagInt), 14}}}},
	}
	forward, back := NewMessages(old, next), NewMessages(next, old)
	if res, known := forward.Resource(0); res != 1 || !known {
		t.Errorf("the old link is the new resource %d", res)
	}
	if _, known := back.Resource(0); known {
		t.Error("the old version has the new link")
	}
	if got, err := forward.Body(0, "\x00"); got != "\x0e\x01" || err != nil {
		t.Errorf("an old message became %q, %v", got, err)
	}
	if got, err := back.Body(1, "\x06\x01"); got != "\x00" || err != nil {
		t.Errorf("a new message became %q, %v", got, err)
	}
	for _, unreadable := range []string{"\x06\x00", "\x06", "\x06\x01\x01", "\x06\x09"} {
		if got, err := back.Body(1, unreadable); err == nil {
			t.Errorf("%q became %q", unreadable, got)
		}
	}
}
