package build

import (
	"testing"

	"instep/internal/model/layout"
)

// A global that is always indexed is still one node's own table, and not a part for each id, if no other node uses it.
func TestOneNodesTableIsHeldWhole(t *testing.T) {
	for name, c := range map[string]struct{ ids, value, settings string }{
		"one process":                  {"= 1", "@ + 1", ""},
		"only written":                 {"= 1", "1", ""},
		"only written by a set of one": {`\in 1..1`, "1", ""},
		"a set of one":                 {`\in 1..1`, "@ + 1", ""},
		"beside its client":            {"= 1", "@ + 1", "[[node]]\nprocesses = ['Server', 'Client']\n"},
	} {
		r := must(generate(Options{Project: written(t, map[string]string{"table.tla": `---- MODULE table ----
EXTENDS Integers, Sequences
(* --algorithm table {
    variables inbox = <<>>, store = [k \in {"a", "b"} |-> 0];
    process (Client = 2) { put: inbox := Append(inbox, "a"); }
    process (Server ` + c.ids + `) { serve: while (TRUE) { await inbox # <<>>; store[Head(inbox)] := ` + c.value + `; inbox := Tail(inbox); } }
} *)
====`, "instep.toml": "[mailbox.inbox]\nkind = 'sequence'\n" + c.settings})}))
		var held []layout.Sharing
		for _, role := range r.compiled.Layout.Roles {
			for _, g := range role.Globals {
				if g.Var.Short == "store" {
					held = append(held, g.Sharing)
				}
			}
		}
		if len(held) != 1 || held[0] != layout.Sole {
			t.Errorf("%s: the table is shared as %v", name, held)
		}
	}
}
