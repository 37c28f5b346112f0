package build

import (
	"testing"

	"instep/internal/model/project"
)

func TestARequestMayLeaveOutAStr(t *testing.T) {
	p := written(t, map[string]string{
		"bank.tla": `---- MODULE bank ----
EXTENDS Integers, Instep
(* --mpcal bank {
    archetype Bank(ref port[_]) { serve: while (TRUE) { with (r = port[self]) { port[self] := [r EXCEPT !.body = r.body.n]; }; }; }
    variables clients = Ports({1});  \* @type: {n: Int, kind: Str} -> Int;
    process (Server = 1) == instance Bank(ref clients[_]) mapping @1[_] via Port;
} *)
====`,
		project.FileName: `[resource.clients]
protocol = "redis"
answer = [{ send = "bulk reply" }]
command = [{ syntax = "DEPOSIT account:key n:int", request = '[n |-> n]' }]
`,
	})
	if _, err := generate(Options{Project: p}); err != nil {
		t.Error(err)
	}
}
