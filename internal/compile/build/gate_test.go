package build

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/model/project"
)

// The checks of this design cover it. Its nodes and its invariant both use Larger.
var covered = map[string]string{
	"m.tla": `---- MODULE m ----
EXTENDS Integers, Sequences, Instep
CONSTANT Size
Larger(a, b) == IF a > b THEN a ELSE b
Stride == 1
(* --mpcal m {
  archetype N(ref port[_], ref clock[_])
  variables last = 0;  \* @durable
  { take: while (TRUE) { with (r = port[self]) {
      last := last + Stride;
      port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> last]; } } }
  variables
    \* @type: Int -> Int;
    clients = Ports({1}), got = <<>>, clocks = Clocks({1}),
    seen = 0;  \* @ghost
  process (S = 1) == instance N(ref clients[_], ref clocks[_]) mapping @1[_] via Port mapping @2[_] via Clock;
  process (C = 9) variables n = 0; {
  a: while (n < 2) { n := n + 1; clients[1] := PortSend(clients[1], n, 1, 0);
  b: either { with (r \in PortReplies(clients[1], n)) { got := Append(got, r.body); clients[1] := PortTake(clients[1], r); } }
     or { await ~PortIsOpen(clients[1], n) } } }
} *)
Distinct == \A i, j \in DOMAIN got : got[i] = got[j] => Larger(i, j) = Larger(j, i) /\ i = j
Sorted == \A i, j \in DOMAIN got : Larger(i, j) >= i
Trivial == Size > 0
Never(node) == FALSE
NoFault == FaultsSoFar = 0
====`,
	"m.cfg":       "SPECIFICATION Spec\nCHECK_DEADLOCK FALSE\nINVARIANTS Distinct Sorted\nCONSTANTS Size = 3 MaxCrashes = 1\n",
	"bare.cfg":    "SPECIFICATION Spec\nCHECK_DEADLOCK FALSE\nCONSTANTS Size = 3 MaxCrashes = 2\n",
	"other.tla":   "---- MODULE other ----\nVARIABLE x\nSpec == x = 0 /\\ [][x' = x]_x\nZero == x = 0\n====",
	"other.cfg":   "SPECIFICATION Spec\nINVARIANT Zero\n",
	"instep.toml": "root = 'm.tla'\n[constants]\nSize = '5'\n",
}

func TestAFallbackNeedsAWaiverUnlessItIsConstant(t *testing.T) {
	t.Parallel()
	for fallback, isHole := range map[string]bool{"last": true, "0": false} {
		_, err := Source(t.Context(), Options{Project: variant(t, "last + Stride", "TryOr(last + Stride, "+fallback+")")})
		if (err != nil) != isHole || isHole && !strings.Contains(err.Error(), "take: the fallback of TryOr") {
			t.Errorf("with %s, the error is %v", fallback, err)
		}
	}
}

// variant writes the covered design, with each of the pairs of texts replaced.
func variant(t *testing.T, pairs ...string) *project.Project {
	t.Helper()
	dir := t.TempDir()
	for name, text := range covered {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(strings.NewReplacer(pairs...).Replace(text)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return must(project.Open(dir))
}

// holes gives the names for which a build is refused, and the text that waives them.
func holes(t *testing.T, o Options) (names []string, waivers string) {
	t.Helper()
	_, err := Source(t.Context(), o)
	if err == nil {
		return nil, ""
	}
	refusal, ok := errors.AsType[*Refusal](err)
	if !ok || refusal.Uncovered == nil {
		t.Fatal(err)
	}
	for _, h := range refusal.Uncovered.Holes {
		names = append(names, h.Name)
		waivers += h.Waiver
	}
	return names, waivers
}

// before puts statements ahead of the node's assignment.
func before(text string) []string { return []string{"last := last +", text + " last := last +"} }

var lateReset = before("if (clock[self] > 500) { last := 0; };")

// batched makes the node take batches, of which it answers only the first request.
var batched = []string{"ref clock[_])", "ref clock[_], ref batch[_])", "with (r = port[self])", "with (all = batch[self], r = all[1])",
	"ref clocks[_])", "ref clocks[_], ref clients[_])", "via Clock;", "via Clock mapping @3[_] via PortBatch;"}

// patient keeps the client from sending again while its node still has the request of a broken connection.
var patient = []string{"await ~PortIsOpen(clients[1], n)", "await ~PortIsOpen(clients[1], n) /\\ clients[1].requests = {}"}

// pipelined makes the client send two requests at once.
var pipelined = []string{"PortSend(clients[1], n, 1, 0)", "PortSend(PortSend(clients[1], n, 1, 0), n, 2, 0)"}

func TestWhatChecksMustCover(t *testing.T) {
	const unbroken = "broken connection on clients"
	for name, c := range map[string]struct{ edits, want []string }{
		"nothing is left out": {},
		"a clock's bound":     {lateReset, []string{"take: if clock[self] > 500"}},
		"an unwritten else":   {before("if (last < 9) { last := last + 1; };"), []string{"take: the else of if last < 9"}},
		"only the outer branch": {before("if (last > 9) { if (last > 10) { last := Larger(last, 0); }; };"),
			[]string{"take: if last > 9"}},
		"a branch that always blocks": {before("either { skip; } or { last := 0; await r.body = 4; };"), []string{"take: branch last := 0"}},
		"a label": {[]string{"body |-> last]; } }", "body |-> last]; }; goto more; more: await last > 9; }"},
			[]string{"N: step more"}},
		"an arm that only a property takes": {[]string{"last + Stride", "Larger(last + 1, 0)"}, []string{"Larger: the ELSE of IF a > b"}},
		"a command that nobody sends": {[]string{"last + Stride", "last + (CASE r.body = 0 -> 1 [] r.body = 1 -> -5 [] OTHER -> 0)"},
			[]string{"take: CASE r.body = 1", "take: the OTHER of CASE r.body = 0"}},
		"what only production constants choose": {[]string{"Stride == 1", "Stride == Larger(Size, 4) - 3"}, []string{"Larger: IF a > b"}},
		"what production constants rule out":    {edits: before("if (Size > 7) { last := 0; };")},
		"what may not happen":                   {edits: before("if (last > 9) { assert FALSE; }; either { skip; } or { await FALSE; };")},
		"ghosts and assertions": {edits: append(before("seen := Larger(0, 1 + last); if (last > 9) { seen := 1; }; assert Larger(last, -1) = last;"),
			"ref clock[_])", "ref clock[_], ref seen)", "ref clocks[_])", "ref clocks[_], ref seen)")},
		"a request that is only dropped":      {edits: []string{"last := last +", "if (r.body = 0) { last := last +", "last]; }", "last]; }; }"}},
		"no budget":                           {[]string{" MaxCrashes = 1", ""}, []string{"restart of S", unbroken}},
		"no fault in all":                     {[]string{"MaxCrashes = 1", "MaxCrashes = 1 MaxFaults = 0"}, []string{"restart of S", unbroken}},
		"no node may fail":                    {[]string{"MaxCrashes = 1", "MaxCrashes = 1 MayFail <- Never"}, []string{"restart of S", "m.cfg: fault Crash", unbroken}},
		"a constraint against faults":         {[]string{"MaxCrashes = 1", "MaxCrashes = 1\nCONSTRAINT NoFault"}, []string{"restart of S", "m.cfg: fault Crash"}},
		"a budget that one node cannot spend": {[]string{"MaxCrashes = 1", "MaxCrashes = 1 MaxWipes = 1"}, []string{"m.cfg: fault Wipe"}},
		"no property":                         {[]string{"INVARIANTS Distinct Sorted", ""}, []string{"property"}},
		"a property of the constants":         {[]string{"Distinct Sorted", "Trivial"}, []string{"property"}},
		"a restart where nothing is checked": {[]string{" MaxCrashes = 1", "", "[constants]", "[[check]]\n[[check]]\nconfig = 'bare.cfg'\n[constants]"},
			[]string{"restart of S", unbroken}},
		"batches of one": {slices.Concat(batched, patient), []string{"batch from batch"}},
		"batches of two": {edits: slices.Concat(batched, pipelined)},
		"a bound of one on batches": {slices.Concat(batched, pipelined, []string{"MaxCrashes = 1", "MaxCrashes = 1 MaxBatch = 1"}),
			[]string{"batch from batch"}},
		"an unrelated module": {[]string{"[constants]", "[[check]]\nmodule = 'other.tla'\n[constants]"}, []string{"property", "restart of S", unbroken, "N: step take"}},
		"random walks":        {append([]string{"[constants]", "[[check]]\nwalks = 200\n[constants]"}, lateReset...), []string{"take: if clock[self] > 500"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := variant(t, c.edits...)
			var waivers string
			for _, how := range []string{"checked", "stamped"} {
				var got []string
				if got, waivers = holes(t, Options{Project: p}); !slices.Equal(got, c.want) {
					t.Fatalf("%s, the holes are %q, and not %q", how, got, c.want)
				}
			}
			settings := filepath.Join(p.Dir, project.FileName)
			waivers = strings.ReplaceAll(waivers, `reason = ""`, `reason = "a test"`)
			if err := os.WriteFile(settings, append(must(os.ReadFile(settings)), waivers...), 0o600); err != nil {
				t.Fatal(err)
			}
			if got, _ := holes(t, Options{Project: must(project.Open(p.Dir))}); got != nil {
				t.Errorf("with waivers, the holes are %q", got)
			}
		})
	}
}

func TestAWaiverNeedsAReasonAndAHole(t *testing.T) {
	p := variant(t, "[constants]", "[[waive]]\nname = 'property'\nreason = 'none'\n[constants]")
	var said string
	holes(t, Options{Project: p, Progress: func(format string, args ...any) { said += fmt.Sprintf(format, args...) }})
	if !strings.Contains(said, "waives what needs no waiver: property") {
		t.Errorf("it said %q", said)
	}
	if err := os.WriteFile(filepath.Join(p.Dir, project.FileName), []byte("[[waive]]\nname = 'property'\nreason = ''"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := project.Open(p.Dir); err == nil || !strings.Contains(err.Error(), "has no reason") {
		t.Errorf("without a reason: %v", err)
	}
}

func TestAClusterKeepsAnUncoveredDesign(t *testing.T) {
	installed := variant(t, lateReset...).Dir
	if got, _ := holes(t, Options{Project: variant(t, before("\n\\* A comment.\nif (clock[self] > 500) { last := 0; };")...), Installed: installed}); got != nil {
		t.Errorf("the same design is refused for %q", got)
	}
	if got, _ := holes(t, Options{Project: variant(t, before("if (clock[self] > 501) { last := 0; };")...), Installed: installed}); got == nil {
		t.Error("a changed design is built")
	}
}

func TestAnAssignmentThatStopsANodeIsRefused(t *testing.T) {
	p := variant(t, "variables last = 0;", "variables f = [i \\in {7} |-> 0],\n last = 0;", "last := last +", "f[last] := 1; last := last +")
	for range 2 { // no stamp may hide it
		if _, err := Source(t.Context(), Options{Project: p}); err == nil || !strings.Contains(err.Error(), "a key of f is outside its domain") {
			t.Errorf("the error is %v", err)
		}
	}
}
