package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// These runs of clients must not pass what they did not judge.

func TestAFurtherReplyIsNoPass(t *testing.T) {
	t.Parallel()
	dir := cell{request: byWord, definitions: words, step: `Serve(); if (b.op = "get") { Answer(-7); };`}.write(t)
	if s := simulate(t, 3, dir, "--seeds", "3"); !strings.Contains(s.Reason, "replies on the port clients were not judged") {
		t.Errorf("%+v", s)
	}
	edit(t, filepath.Join(dir, "instep.toml"), "[specification]", "[specification]\nunjudged = ['clients']")
	simulate(t, 0, dir, "--seeds", "3")
}

func TestADroppedNameIsNoPass(t *testing.T) {
	t.Parallel()
	const counts = `Specified(t, r) == Out((t + r.n) % 5, t)`
	for request, drops := range map[string]string{
		"{name: Bytes, n: Int}": `b.name = "treasury" \/ (b.name \in {"a", "b", "c", "d", "e"} /\ t = 9)`,
		"{name: Str, n: Int}":   `b.name = "treasury" \/ (b.name \in {"a", "b", "c", "d", "e"} /\ t = 9)`,
	} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			s := simulate(t, 3, cell{request: request, definitions: counts, drops: drops}.write(t), "--seeds", "10", "--no-extremes")
			if !strings.Contains(s.Reason, "never answered") || !strings.Contains(s.Reason, "treasury") {
				t.Errorf("%+v", s)
			}
		})
	}
}

func TestAnInvariantIsJudgedInTheSeedsThatItsCheckCovers(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/tickets")
	edit(t, filepath.Join(dir, "tickets.tla"), "FirstState ==", "Few == last < 10\nFirstState ==")
	calm := "SPECIFICATION Spec\nCHECK_DEADLOCK FALSE\nINVARIANT Few\nCONSTANTS Clients = {2} Requests = 2\n"
	must(t, os.WriteFile(filepath.Join(dir, "calm.cfg"), []byte(calm), 0o600))
	edit(t, filepath.Join(dir, "instep.toml"), "[resource.clients]", "[[check]]\nconfig = 'tickets.cfg'\n[[check]]\nconfig = 'calm.cfg'\n[resource.clients]")
	if s := simulate(t, 1, dir, "--seeds", "2", "--faults", "none"); s.Failure.Kind != "invariant" {
		t.Errorf("%+v", s)
	}
	if out, _ := instep(t, 0, "simulate", dir, "--seed", "1", "--faults", "kill"); !strings.Contains(string(out), "left to the model: NoTicketTwice, Few") {
		t.Errorf("a seed with kills gives:\n%s", out[max(0, len(out)-1000):])
	}
}

func TestJudgeGivesNoPassToAClusterThatStaysDown(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/tickets"))
	judge := exec.Command(tool, "judge", "--dir", c.Dir, "--duration", "1m", "--recovery", "1s")
	var said strings.Builder
	judge.Stdout = &said
	must(t, judge.Start())
	t.Cleanup(func() { _ = judge.Process.Kill() })
	client := c.client(0, 0)
	eventually(t, "the clients had enough answers", func() bool {
		time.Sleep(50 * time.Millisecond)
		return ask[int](t, client, "peek") > 300
	})
	c.kill(0)
	must(t, judge.Process.Signal(os.Interrupt))
	if _ = judge.Wait(); judge.ProcessState.ExitCode() != 3 || !strings.Contains(said.String(), "could not be read back") {
		t.Errorf("judge ends with %v:\n%s", judge.ProcessState, &said)
	}
}

func TestTheCommandThatChaosPrintsRuns(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/tickets"))
	out, _ := instep(t, 0, "chaos", "--dir", c.Dir, "--duration", "1s", "--faults", "kill-group")
	_, flags, _ := strings.Cut(string(out), "Check the recording with instep ")
	instep(t, 0, "down", "--dir", c.Dir)
	instep(t, 0, strings.Fields(flags)...)
}

func TestTheShortestChaosHasAFault(t *testing.T) {
	t.Parallel()
	if r := up(t, design(t, "../designs/tickets")).use(0, "chaos", "--duration", "1ms", "--faults", "kill-group"); len(r.Rounds) == 0 {
		t.Error("it passed without one")
	}
}
