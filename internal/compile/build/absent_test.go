package build

import (
	"testing"

	"instep/gateway/jsonport"
	"instep/runtime/schema"
)

func TestADeclaredReplyHasRoomForWhatMayHaveNoValue(t *testing.T) {
	for _, c := range []struct{ declared, start, body, encoded, want string }{
		{"Int", "NULL", "v", "\x00", "null"},
		{"Int", "defaultInitValue", "v", "\x01\x02", "1"},
		{"{n: Int}", "NULL", "[n |-> v]", "\x00", `{"n":null}`},
		{"Seq(Int)", "0", "<<NULL, v>>", "\x02\x00\x01\x02", `[null,1]`},
		{"{a: Int, b: Int}", "NULL", `[k \in {"a", "b"} |-> v]`, "\x00\x00", `{"a":null,"b":null}`},
		{"<<Int, Int>>", "NULL", `[k \in 1..2 |-> v]`, "\x00\x00", `[null,null]`},
		// A NULL and an unset value together are boxed.
		{"Int", "NULL, u", "IF r.body = 1 THEN v ELSE u", "\x00", "null"},
		{"Int", "NULL, u", "IF r.body = 1 THEN v ELSE u", "\x01\x00", "null"},
		{"Int", "NULL, u", "IF r.body = 1 THEN v ELSE u", "\x01\x01\x02", "1"},
		{"{n: Int}", "NULL", "IF r.body = 1 THEN [n |-> v] ELSE 0", "\x00", `{"n":null}`},
		{"Int", "0", "v", "\x02", "1"},
	} {
		s := cell(t, c.declared, c.start, c.body)
		if got := string(jsonport.Decode(s, s.Resources[0].Write, c.encoded)); got != c.want {
			t.Errorf("%s as %s, with v = %s at first: %q is %s, not %s", c.body, c.declared, c.start, c.encoded, got, c.want)
		}
	}
}

// cell compiles a design that replies with body, of a declared type, and then stores the request in v.
func cell(t *testing.T, declared, start, body string) *schema.Schema {
	return must(generate(Options{Project: written(t, map[string]string{"cell.tla": `---- MODULE cell ----
EXTENDS Integers, Instep
CONSTANT NULL
(* --mpcal cell {
    archetype Cell(ref port[_]) variables v = ` + start + `; {
    serve: while (TRUE) { with (r = port[self]) { port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> ` + body + `]; v := r.body; }; };
    }
    \* @type: Int -> ` + declared + `;
    variables clients = Ports({1});
    process (C = 1) == instance Cell(ref clients[_]) mapping @1[_] via Port;
} *)
====`, "instep.toml": "[constants]\nNULL = \"NULL\"\n"})})).Schema
}
