package build

import (
	"testing"

	"instep/internal/model/layout"

	"instep/internal/model/migrate"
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

// A crash of the node must not reset the part that a process of the model has.
func TestATableThatTheModelWritesTooStaysInParts(t *testing.T) {
	r := must(generate(Options{Project: written(t, map[string]string{"table.tla": `---- MODULE table ----
EXTENDS Integers
(* --mpcal table {
    archetype Worker(ref st[_]) { w: st[2] := 1; }
    archetype Helper(ref st[_]) { h: await st[2] = 1; st[1] := 1; }
    variables st = [p \in 1..3 |-> 0];
    process (A = 1) == instance Worker(ref st[_]);
    process (B = 2) == instance Helper(ref st[_]);
    process (Client = 3) { c: st[self] := 1; }
} *)
====`, "instep.toml": "model_only = ['Client']\n[[node]]\nprocesses = ['A', 'B']\n"})}))
	if held := r.compiled.Layout.Roles[0].Globals; len(held) != 1 || held[0].Sharing != layout.Indexed {
		t.Errorf("the node holds %v", held)
	}
}

func TestAPartIsKeptIfOnlyItsNodeHasAnyOfIt(t *testing.T) {
	part := func(node int, keys ...string) Holding { return Holding{migrate.Part{Var: "acct", Keys: keys}, node} }
	for name, c := range map[string]struct {
		after []Holding
		kept  bool
	}{
		"field by field":      {[]Holding{part(0, "1", "sum"), part(0, "1", "count"), part(1, "2", "sum")}, true},
		"within the whole":    {[]Holding{part(0)}, true},
		"one field elsewhere": {[]Holding{part(0, "1", "sum"), part(1, "1", "count")}, false},
		"nobody's":            {[]Holding{part(0, "3")}, false},
	} {
		if part(0, "1").IsKeptIn(c.after) != c.kept {
			t.Errorf("%s: kept is not %v", name, c.kept)
		}
	}
}
