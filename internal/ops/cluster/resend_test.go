package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
)

// The sender of a set that only grows keeps what it has sent.
func TestAReaderThatBeginsToRemoveGetsNoOldMessageAgain(t *testing.T) {
	t.Parallel()
	jobs := func(most, take string) *project.Project {
		dir := t.TempDir()
		noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte("durable = true\n[mailbox.inbox]\nkind = 'set'\n"), 0o600))
		noError(t, os.WriteFile(filepath.Join(dir, "jobs.tla"), []byte(`---- MODULE jobs ----
EXTENDS Naturals, FiniteSets
(* --algorithm jobs {
    variables inbox = [p \in {2} |-> {}];
    process (A = 1) variables sent = 0; { send: while (TRUE) { await sent < `+most+`; sent := sent + 1; inbox[2] := @ \cup {sent}; } }
    process (B = 2) variables paid = {}, count = 0; { pay: while (TRUE) { `+take+` } }
} *)
====`), 0o600))
		return must(project.Open(dir))
	}
	p := upPurse(t, jobs("3", `with (m \in inbox[self] \ paid) { paid := paid \cup {m}; count := count + 1; }`))
	count := func() string { return fmt.Sprint(p.Status(t.Context()).Nodes[1].Vars["count"]) }
	eventually(t, "three jobs were paid", func() bool { return count() == "3" })
	const removing = `await inbox[self] # {}; count := count + Cardinality(inbox[self] \ paid); paid := paid \ inbox[self]; inbox[self] := {};`
	p.change(jobs("3", removing), true, "")
	eventually(t, "the old jobs were removed", func() bool { return !strings.Contains(fmt.Sprint(p.Status(t.Context()).Nodes[1].Vars["paid"]), "3") })
	p.change(jobs("4", removing), true, "")
	eventually(t, "the fourth job was paid", func() bool { return count() != "3" })
	if got := count(); got != "4" {
		t.Errorf("4 jobs were paid %s times", got)
	}
}

// With room for one message, the sender's copy would also keep out the answer.
func TestASenderDoesNotTakeItsCopyOfAnOldMessage(t *testing.T) {
	t.Parallel()
	for _, capacity := range []string{"1", "9"} {
		jobs := func(take string) *project.Project {
			dir := t.TempDir()
			settings := "durable = true\n[mailbox.net]\nkind = 'set'\nto = 'm.to'\ncapacity = " + capacity
			noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte(settings), 0o600))
			noError(t, os.WriteFile(filepath.Join(dir, "jobs.tla"), []byte(`---- MODULE jobs ----
EXTENDS Naturals
(* --algorithm jobs {
    variables net = {};
    process (P \in {1, 2}) variables done = {}, sum = 0; {
    give: if (self = 1) { net := net \cup {[to |-> 2]}; };
    take: while (TRUE) {
            with (m \in net) { `+take+` done := done \cup {m}; sum := sum + m.to; };
    tell:   if (self = 2 /\ sum = 4) { net := net \cup {[to |-> 1]}; };
        }
    }
} *)
====`), 0o600))
			return must(project.Open(dir))
		}
		t.Run(capacity, func(t *testing.T) {
			t.Parallel()
			p := upPurse(t, jobs(`await m.to = self /\ m \notin done;`))
			sum := func(node int) string { return fmt.Sprint(p.Status(t.Context()).Nodes[node].Vars["sum"]) }
			eventually(t, "the job was taken", func() bool { return sum(1) == "2" })
			p.change(jobs(`net := net \ {m};`), true, "")
			eventually(t, "the sender took a message", func() bool { return sum(0) != "0" })
			if got := sum(0); got != "1" {
				t.Errorf("process 1 took messages whose addresses add up to %s", got)
			}
		})
	}
}
