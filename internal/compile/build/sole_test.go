package build

import (
	"slices"
	"strings"
	"testing"

	"instep/internal/model/fault"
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

// A node that tests its keys against its ids stops at any other key.
func TestATableIsInPartsOnlyIfItsKeysAreIDs(t *testing.T) {
	const (
		threads = "[[node]]\nprocesses = ['Server', 'Client']\n"
		words   = `{"a", "b"}`
	)
	for name, c := range map[string]struct {
		servers, keys, step, settings string
		want                          layout.Sharing
	}{
		"only read":                   {"1..2", words, "got := store[m]", threads, layout.ReadOnly},
		"only read, by numbers":       {"1..2", "1..20", "got := store[Len(m)]", threads, layout.ReadOnly},
		"one node's, by numbers":      {"1..1", "1..20", "store[Len(m)] := @ + 1", threads, layout.Sole},
		"written by the model too":    {"1..1", words, "store[m] := 1", "", layout.Sole},
		"durable, and only written":   {"1..1", words, "store := 1", "durable = true\n", layout.Sole},
		"read and written by the two": {"1..1", "1..20", "store[Len(m)] := @ + 1", "", layout.Sole},
	} {
		settings := "model_only = ['Auditor']\n" + c.settings + "[mailbox.inbox]\nkind = 'sequence'\n"
		r, err := generate(Options{Project: written(t, map[string]string{"table.tla": `---- MODULE table ----
EXTENDS Integers, Sequences
Servers == ` + c.servers + `
(* --algorithm table {
    variables inbox = [s \in Servers |-> <<>>], store = [k \in ` + c.keys + ` |-> 0];
    process (Server \in Servers) variables got = 0; {
    serve: while (TRUE) { await inbox[self] # <<>>; with (m = Head(inbox[self])) { ` + c.step + ` }; inbox[self] := Tail(@); }
    }
    process (Client \in {10 + s : s \in Servers}) { put: inbox[1] := Append(@, "a"); }
    process (Auditor = 20) { audit: store[CHOOSE k \in DOMAIN store : TRUE] := 1; }
} *)
====`, "instep.toml": settings})})
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		held := r.compiled.Layout.Roles[0].Globals
		if i := slices.IndexFunc(held, func(g layout.Global) bool { return g.Var.Short == "store" }); held[i].Sharing != c.want {
			t.Errorf("%s: the table is shared as %v, and not as %v", name, held[i].Sharing, c.want)
		}
		if err := fault.CheckAssumptions(r.compiled.Layout); err != nil && strings.Contains(err.Error(), "one copy") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestATableThatSeveralNodesOfThreadsUse(t *testing.T) {
	const refused = layout.Sole // which several nodes cannot be
	for step, want := range map[string]layout.Sharing{
		"st[n] := 1":                           layout.Private,
		"st[self + 10] := 1":                   layout.Indexed,
		"st[n] := st[n] + 1":                   layout.Indexed,
		"words[Word(n)] := words[Word(n)] + 1": refused,
	} {
		r, err := generate(Options{Project: written(t, map[string]string{"table.tla": `---- MODULE table ----
EXTENDS Integers, Sequences
Word(n) == IF n = 1 THEN "a" ELSE "b"
(* --mpcal table {
    archetype Worker(ref st[_], ref words[_]) variables n = 1; { w: ` + step + `; }
    archetype Helper() { h: skip; }
    variables st = [p \in 1..12 |-> 0], words = [a |-> 0, b |-> 0];
    process (A \in 1..2) == instance Worker(ref st[_], ref words[_]);
    process (B \in 11..12) == instance Helper();
} *)
====`, "instep.toml": "[[node]]\nprocesses = ['A', 'B']\n"})})
		if (err != nil) != (want == refused) {
			t.Errorf("%s gives the error %v", step, err)
		} else if err == nil && r.compiled.Layout.Roles[0].Globals[0].Sharing != want {
			t.Errorf("%s gives %v, and not %v", step, r.compiled.Layout.Roles[0].Globals, want)
		}
	}
}

func TestAPartIsKeptOnlyIfItsNodeHasAllOfIt(t *testing.T) {
	part := func(node int, keys ...string) Holding {
		return Holding{Part: migrate.Part{Var: "acct", Keys: keys}, Node: node, widths: []int{3, 2}[:len(keys)]}
	}
	for name, c := range map[string]struct {
		after []Holding
		kept  bool
	}{
		"field by field":      {[]Holding{part(0, "1", "sum"), part(0, "1", "count"), part(1, "2", "sum")}, true},
		"within the whole":    {[]Holding{part(0)}, true},
		"one field elsewhere": {[]Holding{part(0, "1", "sum"), part(1, "1", "count")}, false},
		"one field nobody's":  {[]Holding{part(0, "1", "sum"), part(0, "1", "sum")}, false},
		"nobody's":            {[]Holding{part(0, "3")}, false},
	} {
		if part(0, "1").IsKeptIn(c.after) != c.kept {
			t.Errorf("%s: kept is not %v", name, c.kept)
		}
	}
}
