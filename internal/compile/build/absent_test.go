package build

import (
	"testing"

	"instep/gateway/jsonport"
)

func TestADeclaredReplyHasRoomForWhatMayHaveNoValue(t *testing.T) {
	for _, c := range []struct{ declared, start, body, encoded, want string }{
		{"Int", "NULL", "v", "\x00", "null"},
		{"Int", "defaultInitValue", "v", "\x01\x02", "1"},
		{"{n: Int}", "NULL", "[n |-> v]", "\x00", `{"n":null}`},
		{"Seq(Int)", "0", "<<NULL, v>>", "\x02\x00\x01\x02", `[null,1]`},
		{"Int", "0", "v", "\x02", "1"},
	} {
		s := must(generate(Options{Project: written(t, map[string]string{"cell.tla": `---- MODULE cell ----
EXTENDS Integers, Instep
CONSTANT NULL
(* --mpcal cell {
    archetype Cell(ref port[_]) variables v = ` + c.start + `; {
    serve: while (TRUE) { with (r = port[self]) { port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> ` + c.body + `]; v := r.body; }; };
    }
    \* @type: Int -> ` + c.declared + `;
    variables clients = Ports({1});
    process (C = 1) == instance Cell(ref clients[_]) mapping @1[_] via Port;
} *)
====`, "instep.toml": "[constants]\nNULL = \"NULL\"\n"})})).Schema
		if got := string(jsonport.Decode(s, s.Resources[0].Write, c.encoded)); got != c.want {
			t.Errorf("%s as %s, with v = %s at first: %q is %s, not %s", c.body, c.declared, c.start, c.encoded, got, c.want)
		}
	}
}
