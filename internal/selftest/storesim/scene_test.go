package storesim_test

import (
	"bytes"
	"os/exec"
	"strconv"
	"testing"

	"instep/internal/selftest/known"
	"instep/internal/selftest/storeplant"
)

// The scenes measure simulated time, so the machine's load does not change their figures.
func TestScenes(t *testing.T) {
	t.Parallel()
	binary := compileWith(t, nil, 5, storeplant.Plant{})
	for _, scene := range []string{"kill", "kill-follower", "silence", "deafen", "stalls", "rest", "faults-at-rest", "distant", "bursts",
		"rest-when-busy", "deposed-leader", "lead-again", "slow-elections", "failovers", "unsure-majority",
		"slow-writes", "slow-failover", "thin-link", "full-links",
		"busy-trouble", "busy-kill", "busy-faults", "wrong-clocks", "slow-clocks",
		"swaying-id", "stuck-payer", "queued-debit", "queued-stuck", "behind-stuck", "drain-in-slot", "old-disks", "full-memory", "appends",
		"slow-writes", "slow-failover", "thin-link", "short-absence", "full-links",
		"delay", "loss", "slow-disk", "no-clients", "drain-two", "slow-first-node", "parted-first-node"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			play(t, binary, scene)
		})
	}
	t.Run("swaying-lease", func(t *testing.T) {
		t.Parallel()
		said, err := exec.CommandContext(t.Context(), binary, "-scene", "swaying-lease").CombinedOutput()
		if err != nil && !bytes.Contains(said, []byte(`SET k holder NX EX 5 gets "+OK", and 4.8 s later "+OK"`)) {
			t.Fatalf("%v: %s", err, said)
		}
		known.Issue(t, "a-swaying-clock-ends-a-lifetime-early", err)
	})
	t.Run("stuck-failover", func(t *testing.T) {
		t.Parallel()
		said, err := exec.CommandContext(t.Context(), binary, "-scene", "stuck-failover").CombinedOutput()
		t.Log("\n" + string(said))
		if err != nil && !bytes.Contains(said, []byte("covered debits wait for a reader")) {
			t.Fatal(err)
		}
		known.Issue(t, "a-new-leader-does-not-know-a-stuck-payer", err)
	})
	t.Run("drain-payer", func(t *testing.T) {
		t.Parallel()
		said, err := exec.CommandContext(t.Context(), binary, "-scene", "drain-payer").CombinedOutput()
		t.Log("\n" + string(said))
		if err != nil && !bytes.Contains(said, []byte("a handover leaves transfers unknown")) {
			t.Fatal(err)
		}
		known.Issue(t, "a-handover-leaves-open-transfers-unknown", err)
	})
}

func play(t *testing.T, binary, scene string) {
	said, err := exec.CommandContext(t.Context(), binary, "-scene", scene, "-first", strconv.Itoa(*first)).CombinedOutput()
	t.Log("\n" + string(said))
	must(t, err)
}
