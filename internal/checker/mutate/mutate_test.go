package mutate

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/model/project"
)

// The nodes and the invariant share Double. Nothing looks at audit, and no client sends 7.
const doubler = `---- MODULE m ----
EXTENDS Integers, Sequences, Instep
Double(n) == n * 2
Slot(id) == id + 0
(* --mpcal m {
  archetype N(ref port[_])
  variables audit = 0, served = 0,
    total = 0;  \* @ghost
  { serve: while (TRUE) { with (r = port[Slot(self)]) {
      await served < 2;
      served := served + 1;
      total := total + 1;
      assert total < 3;
      audit := r.body;
      if (r.body = 7) { audit := audit - 1; };
      port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> Double(r.body)]; } } }
  variables clients = Ports({1}), got = Double(3);
  process (S = 1) == instance N(ref clients[_]) mapping @1[_] via Port;
  process (C = 9) variables n = 0; {
  a: while (n < 3) { n := n + 1; clients[1] := PortSend(clients[1], n, 1, 3);
  b: with (r \in PortReplies(clients[1], n)) { got := r.body; clients[1] := PortTake(clients[1], r); } } }
} *)
Right == got = Double(3)
====
`

const config = "SPECIFICATION Spec\nCHECK_DEADLOCK FALSE\nINVARIANT Right\n"

func try(t *testing.T, module, accepted string, opts Options) (*Result, error) {
	t.Helper()
	dir := t.TempDir()
	for name, text := range map[string]string{"m.tla": module, "m.cfg": config, FileName: accepted} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	p, err := project.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	opts.Workers = 2
	return Run(t.Context(), p, check.Plan(p), opts)
}

func run(t *testing.T, module, accepted string, opts Options) *Result {
	t.Helper()
	r, err := try(t, module, accepted, opts)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func find(outcomes []Outcome, name string) *Outcome {
	if i := slices.IndexFunc(outcomes, func(o Outcome) bool { return o.Name == name }); i >= 0 {
		return &outcomes[i]
	}
	return nil
}

func TestKillsAndSurvivors(t *testing.T) {
	r := run(t, doubler, "", Options{})
	for name, killer := range map[string]string{
		"Double: 2 becomes 3 in `n * 2`":     "Right",     // so the invariant's Double did not change
		"Slot: 0 becomes 1 in `id + 0`":      "assertion", // so the model saw the changed key
		"serve: drop `await served < 2`":     "assertion",
		"serve: drop `served := served + 1`": "assertion",
	} {
		if o := find(r.Kills, name); o == nil || o.Why != killer {
			t.Errorf("%s: got %v, want a kill by %s", name, o, killer)
		}
	}
	if o := find(r.Survivors, "serve: drop `audit := r.body`"); o == nil || o.Line != 14 || o.Why != "" {
		t.Errorf("the unobserved assignment: %v", o)
	}
	if o := find(r.Survivors, "serve: `-` becomes `+` in `audit - 1`"); o == nil || o.Why != "no check runs this" {
		t.Errorf("the unreached assignment: %v", o)
	}
	for _, o := range slices.Concat(r.Kills, r.Survivors, r.Undecided) {
		if strings.Contains(o.Change, "total") || o.Line > 16 {
			t.Errorf("a ghost, an assertion or a client was mutated: %v", o)
		}
	}
	if r.Verdict != "survivors" || r.Killed+len(r.Survivors)+len(r.Undecided) != r.Mutants {
		t.Errorf("got %v", r)
	}
}

func TestAnAcceptanceOutlivesOtherEdits(t *testing.T) {
	const name = "serve: drop `audit := r.body`"
	accepted := "[[accept]]\nmutants = [" + project.Quote(name) + ", 'gone']\nreason = 'nothing reads it'\n"
	edited := strings.Replace(doubler, "audit := r.body;", "await r.seq > 0;\n\n audit :=\n (r.body); \\* for people", 1)
	r := run(t, edited, accepted, Options{})
	if o := find(r.Accepted, name); o == nil || o.Why != "nothing reads it" || find(r.Survivors, name) != nil {
		t.Errorf("got %v", r)
	}
	if len(r.Notes) != 1 || !strings.HasSuffix(r.Notes[0], "does not have: gone") {
		t.Errorf("notes: %v", r.Notes)
	}
	if _, err := try(t, doubler, "[[accept]]\nmutants = ['x']\n", Options{}); err == nil || !strings.Contains(err.Error(), "has no reason") {
		t.Errorf("without a reason: %v", err)
	}
}

func TestEndlessStatesAreUndecided(t *testing.T) {
	r := run(t, `---- MODULE m ----
EXTENDS Integers
(* --mpcal m {
  archetype N() variables n = 0; { count: while (TRUE) { await n < 2; n := n + 1; } }
  process (S = 1) == instance N();
} *)
Right == n >= 0
====`, "", Options{Choose: func(m *Mutant) bool { return m.Change == "drop `await n < 2`" }})
	if r.Verdict != "incomplete" || r.Mutants != 1 || len(r.Undecided) != 1 || !strings.Contains(r.Undecided[0].Why, "may have no end") {
		t.Errorf("got %v", r)
	}
}

func TestADesignMustPassFirst(t *testing.T) {
	_, err := try(t, strings.Replace(doubler, "Double(r.body)", "r.body", 1), "", Options{})
	if unfit, ok := err.(*Unfit); !ok || unfit.Report.Violated != "Right" {
		t.Errorf("got %v", err)
	}
}
