package payments_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"instep/internal/ops/backup"
	"instep/internal/ops/cluster"
)

// copyDisks kills the first group, and keeps a copy of its disks.
func (s *store) copyDisks() {
	s.killGroup(0)
	for _, n := range s.Group(0) {
		must(s.t, os.CopyFS(s.DataDir(n.Host)+".old", os.DirFS(s.DataDir(n.Host))))
	}
}

// trustCopies makes the first group, which is down, serve from those copies.
func (s *store) trustCopies() {
	for _, n := range s.Group(0) {
		must(s.t, os.RemoveAll(s.DataDir(n.Host)), os.Rename(s.DataDir(n.Host)+".old", s.DataDir(n.Host)))
	}
	s.start(0)
	s.start(1)
	eventually(s.t, "the group was trusted", func() bool {
		_ = exec.Command(tool, "trust", "0", "1", "--accept-loss", "--dir", s.Dir).Run() // its exit code tells of the lost messages
		return slices.ContainsFunc(s.nodes(), func(n cluster.Node) bool { return n.Group == 0 && n.Serving })
	})
}

// await repeats a command at a group's leader until its reply begins so.
func (s *store) await(group int, command, want string) {
	s.t.Helper()
	eventually(s.t, command+" got "+want, func() bool { return strings.HasPrefix(s.bare(group, command), want) })
}

// killPayerBeforeSettle kills the first group during a transfer to the third, and reports whether that took the credit all the same.
// If not, it starts the group again.
func (s *store) killPayerBeforeSettle() bool {
	s.await(0, "FCALL transfer 1 b link 0 a 1", "OK")
	s.await(2, "SET a 0", "OK")
	direct, leader, nodes := goRedis(s.t, s.Nodes[s.leaderOf(0)].Client, false), s.leaderOf(2), s.nodes()
	signal := func(group int, sig syscall.Signal) {
		for id, n := range nodes {
			if n.Group == group && id != leader && n.Pid > 0 {
				must(s.t, syscall.Kill(n.Pid, sig))
			}
		}
	}
	// Without its followers, the payee's leader logs the credit, and cannot run it.
	signal(2, syscall.SIGSTOP)
	direct("FCALL transfer 1 b old 0 a 10")
	signal(0, syscall.SIGKILL)
	signal(2, syscall.SIGCONT)
	eventually(s.t, "the payer's group was gone", func() bool {
		return !slices.ContainsFunc(s.nodes(), func(n cluster.Node) bool { return n.Group == 0 && n.Pid != 0 })
	})
	s.await(2, "SET {a}behind 1", "OK")
	if s.bare(2, "GET a") == "10" {
		return true
	}
	s.startGroup(0)
	return false
}

func TestASettleOfAForgottenTransferCountsForNoOther(t *testing.T) {
	t.Parallel()
	s := up(t, 3, "--layout", "node")
	s.expect(`
		SET b 100 -> OK
		SET c text -> OK`)
	s.copyDisks()
	s.startGroup(0)
	eventually(t, "a settle was left over", s.killPayerBeforeSettle)
	s.killGroup(1)
	s.killGroup(2)
	s.trustCopies()

	s.await(0, "FCALL transfer 1 b new 600 c 100", "ERR outcome unknown")
	s.startGroup(2)
	// This credit comes behind the old settle.
	s.await(2, "FCALL transfer 1 a behind 600 {b}other 1", "OK")
	if got := s.bare(0, "GET b"); !strings.HasPrefix(got, locked) {
		t.Errorf("while all of its 100 are under way, the payer has %s", got)
	}
	if got := s.bare(0, "FCALL transfer 1 b new 600 c 100"); got == "OK" {
		t.Error("a transfer to a group that is down was confirmed")
	}
	s.startGroup(1)
	s.expect(`
		FCALL transfer 1 b new 600 c 100 -> ERR value is not an integer or out of range
		GET b -> 100
		GET c -> text`)
}

func TestAPayerIsFreeAgainAfterTrust(t *testing.T) {
	t.Parallel()
	s := up(t, 2, "--layout", "node")
	s.strand(1)
	s.copyDisks()
	s.startGroup(0)
	s.startGroup(1)
	// The later transfer's receipt confirms the earlier settle too.
	s.expect(`
		GET b -> 40
		FCALL transfer 1 a back 600 b 1 -> OK`)
	s.killGroup(0)
	s.trustCopies()
	s.expect("FCALL transfer 1 a again 600 {b}other 1 -> OK")
	s.await(0, "GET b", "4")
	s.expect(`
		FCALL transfer 1 b stranded 600 a 60 -> OK
		GET a -> 58`)
	// The credit of "back" has come again, unless the other group had dropped it.
	if s.do("GET b") == "41" {
		s.requireFlaws()
	} else {
		s.expect("GET b -> 40")
		s.requireFlaws(backup.Flaw{Kind: backup.Uncredited, Key: "a", ID: "back", Payee: "b", Amount: "1"})
	}
}

func TestTheRepeatOfAForgottenTransferPaysOnce(t *testing.T) {
	t.Parallel()
	s := up(t, 2, "--layout", "node")
	s.expect("SET b 100 -> OK")
	s.copyDisks()
	s.startGroup(0)
	s.expect("FCALL transfer 1 b rent 600 a 60 -> OK")
	s.killGroup(0)
	s.trustCopies()
	s.expect("GET b -> 100")
	s.requireFlaws(backup.Flaw{Kind: backup.Undebited, Key: "b", ID: "rent", Payee: "a", Amount: "60"})
	s.expect(`
		FCALL transfer 1 b rent 600 a 60 -> OK
		GET b -> 40
		GET a -> 60`)
	s.requireFlaws()
}

// requireFlaws audits a backup.
func (s *store) requireFlaws(want ...backup.Flaw) {
	s.t.Helper()
	var result backup.Result
	out, err := exec.Command(tool, "backup", "--audit", "--json", "--timeout", "1m", "-o", filepath.Join(s.t.TempDir(), "file"), "--dir", s.Dir).Output()
	if must(s.t, json.Unmarshal(out, &result)); !slices.Equal(result.Flaws, want) || (err == nil) != (len(want) == 0) {
		s.t.Errorf("the audit gives %v and %s", err, out)
	}
}
