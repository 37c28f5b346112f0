package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Tickets that are not durable, in a model with no crash, would be handed out twice.
func TestAnUncoveredDesignIsRefusedButItsClusterRestarts(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/tickets")
	edit(t, filepath.Join(dir, "tickets.tla"), "@durable @status", "@status")
	edit(t, filepath.Join(dir, "tickets.cfg"), "MaxCrashes = 1", "MaxBreaks = 1")
	if out, _ := instep(t, 3, "up", dir, "--dir", filepath.Join(t.TempDir(), "new")); !strings.Contains(string(out), "`CONSTANT MaxCrashes = 1` to tickets.cfg") {
		t.Errorf("up said %s", out)
	}

	c := up(t, dir, "--unchecked")
	instep(t, 0, "down", "--dir", c.Dir)
	instep(t, 0, "up", dir, "--dir", c.Dir)
	instep(t, 0, "down", "--dir", c.Dir)
	edit(t, filepath.Join(dir, "tickets.tla"), "last + 1", "last + 2")
	out, _ := instep(t, 3, "up", dir, "--dir", c.Dir, "--json")

	var refusal struct{ Uncovered []struct{ Waiver string } }
	must(t, json.Unmarshal(out, &refusal))
	if len(refusal.Uncovered) != 1 {
		t.Fatalf("up said %s", out)
	}
	settings, err := os.ReadFile(filepath.Join(dir, "instep.toml"))
	must(t, err)
	waiver := strings.Replace(refusal.Uncovered[0].Waiver, `""`, `"a ticket is good for one day"`, 1)
	must(t, os.WriteFile(filepath.Join(dir, "instep.toml"), append(settings, waiver...), 0o600))
	instep(t, 0, "up", dir, "--dir", c.Dir)
}

func TestMutateListsSurvivorsByLine(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/tickets")
	var result struct {
		Killed    int
		Survivors []struct {
			Line   int
			Change string
		}
	}
	out, _ := instep(t, 1, "mutate", dir, "--json", "--lines", "19")
	must(t, json.Unmarshal(out, &result))
	if result.Killed != 2 || len(result.Survivors) != 2 || result.Survivors[1].Line != 19 || result.Survivors[1].Change != "1 becomes 2 in `last + 1`" {
		t.Errorf("mutate said %s", out)
	}
	instep(t, 2, "mutate", dir, "--lines", "1-3")
	instep(t, 2, "mutate", dir, "--lines", "some")
}
