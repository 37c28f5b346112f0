package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/engine/disk/record"
)

// refusesToStart requires that `up` says why a host does not start, and says it again the next time.
func (c *cluster) refusesToStart(why string) {
	c.t.Helper()
	for range 2 {
		_, said := instep(c.t, 2, "up", "--dir", c.Dir)
		if !strings.Contains(said, why) || !strings.Contains(said, "--revive") {
			c.t.Fatalf("want %q and the way out, got: %s", why, said)
		}
	}
}

// The design reads no Boot, so on less than its whole disk it would give a ticket twice.
func TestANodeThatCannotKnowOfALossDoesNotStart(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/tickets"))
	data := c.DataDir(0)
	take := func(want int) {
		t.Helper()
		client := c.client(0, 0)
		defer client.close()
		if got := ask[int](t, client, "take"); got != want {
			t.Fatalf("got ticket %d, and not %d", got, want)
		}
	}
	save := func() string {
		saved := filepath.Join(t.TempDir(), "data")
		must(t, os.CopyFS(saved, os.DirFS(data)))
		return saved
	}
	bringBack := func(saved string) {
		must(t, os.RemoveAll(data))
		must(t, os.CopyFS(data, os.DirFS(saved)))
	}

	take(1)
	instep(t, 0, "down", "--dir", c.Dir)
	old := save()
	c.restart()
	take(2)
	instep(t, 0, "down", "--dir", c.Dir)
	latest := save()

	bringBack(old)
	c.refusesToStart("older than the host's last run")
	must(t, os.RemoveAll(data))
	c.refusesToStart("data is missing")

	// A refusal costs nothing, and neither a kill nor a reboot is a loss.
	bringBack(latest)
	c.restart()
	take(3)
	c.kill(0)
	c.restart()
	take(4)
	c.kill(0)
	must(t, os.RemoveAll(c.WitnessDir()))
	c.restart()
	take(5)

	// Damage is known without a witness.
	take(6)
	c.kill(0)
	must(t, os.RemoveAll(c.WitnessDir()))
	folder, err := record.List(os.DirFS(data))
	must(t, err)
	for _, checkpoint := range folder.Checkpoints {
		must(t, os.Remove(filepath.Join(data, checkpoint.Name())))
	}
	first := filepath.Join(data, record.SegmentName(folder.Segments[0].Number))
	must(t, os.WriteFile(first, []byte(strings.Repeat("rot", 4096)), 0o600))
	c.refusesToStart("as if nothing were lost")

	// The operator's consent holds for one start.
	must(t, os.RemoveAll(data))
	instep(t, 0, "up", "--dir", c.Dir, "--revive")
	take(1)
	instep(t, 0, "down", "--dir", c.Dir)
	must(t, os.RemoveAll(data))
	c.refusesToStart("data is missing")
}

func TestAnOldDiskIsRefusedByAChangeOfDesignAndAfterAReboot(t *testing.T) {
	t.Parallel()
	source := design(t, "../designs/tickets")
	c := up(t, source, "--unchecked")
	instep(t, 0, "down", "--dir", c.Dir)
	old := filepath.Join(t.TempDir(), "data")
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	c.restart()
	instep(t, 0, "call", "--dir", c.Dir, `"take"`)
	instep(t, 0, "down", "--dir", c.Dir)
	must(t, os.RemoveAll(c.DataDir(0)))
	must(t, os.Rename(old, c.DataDir(0)))

	edit(t, filepath.Join(source, "tickets.tla"), `request.body = "peek"`, `request.body = "look"`)
	if _, said := instep(t, 2, "up", source, "--dir", c.Dir, "--unchecked"); !strings.Contains(said, "older than the host's last run") {
		t.Fatalf("a change of design said %s", said)
	}
	must(t, os.RemoveAll(c.WitnessDir()))
	c.refusesToStart("older than the host's last run")
	instep(t, 0, "up", source, "--dir", c.Dir, "--unchecked", "--revive")
}

// What another kind of node does with its Boot tells the dispenser nothing.
func TestAnotherRolesBootDoesNotExcuseALoss(t *testing.T) {
	t.Parallel()
	source := design(t, "../designs/tickets")
	module := filepath.Join(source, "tickets.tla")
	edit(t, module, "    variables\n        \\* @type", `    archetype Cache(ref boot[_]) variables told = ""; { start: told := boot[self]; boot[self] := TRUE; }
    variables boots = Boots({2}),
        \* @type`)
	edit(t, module, "    \\* A plain process", "    process (Other = 2) == instance Cache(ref boots[_]) mapping @1[_] via Boot;\n    \\* A plain process")
	c := up(t, source, "--unchecked")
	instep(t, 0, "down", "--dir", c.Dir)
	old := filepath.Join(t.TempDir(), "data")
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	c.restart()
	ask[int](t, c.client(0, 0), "take")
	instep(t, 0, "down", "--dir", c.Dir)

	must(t, os.RemoveAll(c.DataDir(0)))
	c.refusesToStart("data is missing")
	must(t, os.RemoveAll(c.DataDir(0)))
	must(t, os.Rename(old, c.DataDir(0)))
	c.refusesToStart("older than the host's last run")
}
