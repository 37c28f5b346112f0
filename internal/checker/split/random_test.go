package split

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
)

var designs = flag.Int("designs", 24, "how many random designs to compare")

const randomDesign = `---- MODULE random ----
EXTENDS Integers, Instep, Askers
(*
--mpcal random {
    archetype Peer(ref net[_], ref out[_], ref port[_], ref reply[_])
    variables
        a = 0,  \* @durable
        b = 0,  \* @durable
        c = 0;
    {
    run:
        while (TRUE) {
            either { with (r = port[self], x = r.body) { %s }; }
            or { with (m = net[self], r = m.r, x = m.x) { if (m.back) { %s } else { %s }; }; };
        };
    }
    variables links = Links({1, 2}), clients = Ports({1, 2});
    process (Node \in {1, 2}) == instance Peer(ref links[_], ref links[_], ref clients[_], ref clients[_])
        mapping @1[_] via Link mapping @2[_] via %[4]sLink mapping @3[_] via Port mapping @4[_] via %[4]sPort;
    process (Client \in Clients) variables me = Idle; {
    ask: while (TRUE) { with (m \in Moves(self, me, clients)) { me := m.me; clients := m.ports; }; };
    }
}
*)
====
`

// generator writes the handlers of a request, of its trip to the other node, and of its way back.
type generator struct{ *rand.Rand }

func (g generator) pick(options ...string) string { return options[g.IntN(len(options))] }

func (g generator) value() string {
	term := func() string { return g.pick("a", "a", "b", "c", "x", "1") }
	return g.pick(term(), fmt.Sprintf("(%s + %s) %% 3", term(), term()))
}

// handler puts one output among some assignments, on each branch.
func (g generator) handler(depth int, outputs ...string) string {
	if depth > 0 && g.IntN(3) > 0 {
		form := g.pick("if ("+g.value()+" = 1) { %s } else { %s };", "either { %s } or { %s };")
		form = strings.ReplaceAll(form, "% 3", "%% 3")
		return fmt.Sprintf(form, g.handler(depth-1, outputs...), g.handler(depth-1, outputs...))
	}
	body := []string{fmt.Sprintf(g.pick(outputs...), g.value())}
	for range 1 + g.IntN(2) {
		v := g.pick("a", "a", "b", "c")
		body = append(body, v+" := "+g.pick(g.value(), "("+v+" + 1) % 3")+";")
	}
	g.Shuffle(len(body), func(i, j int) { body[i], body[j] = body[j], body[i] })
	return strings.Join(body, " ")
}

// randomProject writes the design of a seed, with all its outputs on lanes of one kind: "" or "Early".
func randomProject(t *testing.T, seed int, lanes string) *project.Project {
	const (
		answer  = "reply[self] := Reply(r, %s);"
		forward = "out[3 - self] := [r |-> r, back |-> FALSE, x |-> %s];"
		back    = "out[3 - self] := [r |-> r, back |-> TRUE, x |-> %s];"
	)
	g := generator{rand.New(rand.NewPCG(uint64(seed), 0))}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"random.tla": fmt.Sprintf(randomDesign, g.handler(1, answer, forward), g.handler(0, answer), g.handler(1, back), lanes),
		"random.cfg": "SPECIFICATION Spec\nCONSTANTS Ops = {1} Targets = {1, 2} " +
			g.pick("MaxCrashes = 1", "MaxCrashes = 1 MaxKills = 1", "MaxReboots = 1 Pipeline = 2") + " MaxUnflushed = 8\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	p, err := project.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// The flush split is said to be safe by construction. The control shows that the
// same comparison of the same designs can fail.
func TestTheFlushSplitOfRandomDesigns(t *testing.T) {
	t.Parallel()
	opts := small
	opts.Compare = true
	refused, states := 0, 0
	for seed := range *designs {
		r := judged(t, randomProject(t, seed, ""), opts)
		if r.Verdict != Pass {
			t.Fatalf("seed %d:\n%s", seed, r)
		}
		states += r.Comparisons[0].SplitStates
		if judged(t, randomProject(t, seed, "Early"), opts).Verdict == Refuse {
			refused++
		}
	}
	t.Logf("%d designs, %d split states; with every output early, %d are refused", *designs, states, refused)
	if refused < *designs/4 {
		t.Errorf("only %d of the controls are refused", refused)
	}
}
