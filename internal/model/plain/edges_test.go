package plain_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

const sharer = `---- MODULE sharer ----
EXTENDS Integers, Sequences, Instep
Amounts == Int \ {0}
(* --algorithm sharer {
    variables requests = <<>>;
    process (Client = 0) { ask: with (most = 9, n \in %s) { requests := Append(requests, n); }; }
    process (Server = 1) variable share = 0; {
    serve: await requests # <<>>; with (m = Head(requests)) { share := %s; }; requests := Tail(requests);
    }
} *)
====
---- CONFIG sharer ----
====`

func TestTheExtremesOfRealValuesAreTried(t *testing.T) {
	for _, c := range []struct{ model, values, share, want string }{
		{"{1}", "Nat", "m + 1", "overflow"},
		{"{1}", "Nat", "IF AddFits(m, 1) THEN m + 1 ELSE m", ""},
		{"{1}", "1..1000000000000", `100 \div m`, ""},
		{"{1}", "0..most", `100 \div m`, "zero|0"},
		{"{1}", "Amounts", "m - 1", "overflow"},
		{"{1}", `{k \in Nat : k > 0}`, `100 \div m`, ""},
		{`{"1"}`, "STRING", "ToInt(m)", "integer"},
		{"[k : {1}]", "[k : 1..3]", "<<5, 6>>[m.k]", "3"},
		{"{<<1>>}", "Seq(Nat)", "Head(m)", "empty"},
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "sharer.tla"), fmt.Appendf(nil, sharer, c.model, c.share), 0o600))
		p := open(t, dir, fmt.Sprintf("mailbox.requests.kind = 'sequence'\n[client.Client]\nrequests = ['ask']\nvalues.n = '%s'", c.values))
		if err := checked(t, p).EdgeFailure(t.Context(), p, nil); c.want == "" {
			must(t, err)
		} else {
			expect(t, `sharer.tla:8:\d+: a real client could stop this node[^\n]*(`+c.want+")", fmt.Sprint(err))
		}
	}
}

func TestTheExtremesOfAnInitialValueAreTried(t *testing.T) {
	for _, ids := range []string{"= 0", `\in {0}`} {
		p := open(t, algorithmIn(t, `variable asks = <<>>;
    process (Client `+ids+`) variable n \in 1..N; { ask: asks := Append(asks, n) }
    process (Server = 1) variable share = 0; { serve: await asks # <<>>; share := 100 \div Head(asks); asks := Tail(asks) }`, ""), client+"values.n = '0..9'")
		expect(t, "a real client could stop this node", fmt.Sprint(checked(t, p).EdgeFailure(t.Context(), p, nil)))
	}
}
