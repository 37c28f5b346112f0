package check

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/model/project"
)

const rejoinModule = "../../../../shared/rejoin/Rejoin.tla"

// rejoin opens the abstract Raft with this configuration.
func rejoin(t *testing.T, config string) (*project.Project, project.Check) {
	p, err := project.Open(rejoinModule)
	if err != nil {
		t.Skip("no model:", err)
	}
	c := project.Check{Module: p.Module, Config: filepath.Join(t.TempDir(), "Rejoin.cfg")}
	config += "\nSPECIFICATION Spec\nINVARIANTS OneLeaderPerTerm NothingCommittedIsLost NoStaleRead\nCHECK_DEADLOCK FALSE\n"
	must(t, os.WriteFile(c.Config, []byte(config), 0o644))
	return p, c
}

// Five nodes, and no bound that a walk can meet.
const unbounded = `CONSTANTS Node = {n1, n2, n3, n4, n5} MaxTerm = 1000 MaxLen = 1000 MaxBoots = 1000 Flaw = %q`

func TestSimulationFindsEachFlaw(t *testing.T) {
	for i, flaw := range []string{"trusting", "nobarrier", "uncommitted", "unnamed", "reask", "anyentry"} {
		t.Run(flaw, func(t *testing.T) {
			if i >= 3 && os.Getenv("INSTEP_DEEP_FLAWS") == "" {
				t.Skip("set INSTEP_DEEP_FLAWS=1 to run it")
			}
			p, c := rejoin(t, fmt.Sprintf(unbounded, flaw))
			c.Walks = 1_000_000
			found := runOne(t, p, c, Options{}, explore.Invariant)
			t.Logf("%d steps, %.1f s, a counterexample of %d states", found.Generated, found.Seconds, *found.TraceLength)

			c.Walks, c.Replay = 0, filepath.Join(t.TempDir(), "flaw.json")
			must(t, SaveTrace(c.Replay, found.Result))
			runOne(t, p, c, Options{}, explore.Invariant)
			edit(t, c.Config, flaw, "none")
			runOne(t, p, c, Options{}, explore.OK)
		})
	}
}

func TestSimulationPassesTheWholeRule(t *testing.T) {
	p, c := rejoin(t, fmt.Sprintf(unbounded, "none"))
	c.Walks, c.Depth, c.Goals = 500, 100, []string{"commits # {} /\\ damaged # {} /\\ damaged' = {}"}
	runOne(t, p, c, Options{}, explore.OK)
}
