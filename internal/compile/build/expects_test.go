package build

import (
	"testing"

	"instep/internal/engine/disk/convert"
	"instep/runtime/schema"
)

// sending is the schema of a design that sends one value.
func sending(t *testing.T, value string) *schema.Schema {
	return must(generate(Options{Project: written(t, map[string]string{"tell.tla": `---- MODULE tell ----
EXTENDS Integers, Sequences, Instep
(* --mpcal tell {
    archetype Teller(ref net[_]) variables got; { a: net[3 - self] := ` + value + `; b: got := net[self]; }
    variables links = Links({1, 2});
    process (T \in 1..2) == instance Teller(ref links[_]) mapping @1[_] via Link;
} *)
====`})})).Schema
}

func TestAMessageForWhichTheCodeHasNoRoomIsNotDelivered(t *testing.T) {
	for _, c := range []struct{ sent, encoded, reader string }{
		{"[code |-> 100]", "\xc8\x01", "[code |-> 1]"},
		{"{-1}", "\x01\x01", "{1}"},
		{"{1}", "\x01\x02", "{}"},
		{"<<1>>", "\x02", "<<>>"},
		{"[i \\in 1..3 |-> 0]", "\x03\x00\x00\x00", "[i \\in 1..2 |-> 0]"},
		{"[i \\in 3..4 |-> 0]", "\x02\x06\x00\x08\x00", "[i \\in 2..3 |-> 0]"},
		{"1", "\x02", "defaultInitValue"},
	} {
		sender := sending(t, c.sent)
		if got, err := convert.NewMessages(sender, sender).Body(0, c.encoded); err != nil || got != c.encoded {
			t.Errorf("to its own version, %s becomes %q, %v", c.sent, got, err)
		}
		if _, err := convert.NewMessages(sender, sending(t, c.reader)).Body(0, c.encoded); err == nil {
			t.Errorf("%s reaches a version that sends only %s", c.sent, c.reader)
		}
	}
}
