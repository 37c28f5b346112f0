package cluster

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"instep/internal/engine/process/deploy"
)

func joinOf(name string) func(*deploy.Cluster) (*deploy.Cluster, error) {
	m := deploy.Machine{Name: name, Address: loopback()}
	return func(c *deploy.Cluster) (*deploy.Cluster, error) { return c.Join(m) }
}

func TestAChangeOutlastsTheOneMachineThatWasGivenIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	succeed(t, f.file(0).revise(t.Context(), joinOf("first")))
	f.stop(0)
	succeed(t, f.file(1).revise(t.Context(), joinOf("second")))
	if names := f.file(1).Machines()[3:]; !slices.Equal(names, []string{"first", "second"}) {
		t.Fatalf("the others know of %v", names)
	}
	f.start(0)
	eventually(t, "the machine agreed", func() bool { return f.file(0).Shares(f.file(1).Roster()) })
}

func TestRivalChangesAreEachMadeOnce(t *testing.T) {
	t.Parallel()
	const rivals = 6
	f := newFleet(t, 3)
	var all sync.WaitGroup
	for i := range rivals {
		own, change := folder(t, *f.Cluster), joinOf(fmt.Sprint("new", i))
		all.Go(func() {
			if err := own.revise(t.Context(), change); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if must(f.catchUp(t.Context(), f.HostIDs(), nil)); len(f.Machines()) != 3+rivals || len(f.Hosts) != 3+rivals {
		t.Error(f.Hosts)
	}
}

func TestAMachineWhoseTriesHaveRaisedItsRevisionTakesAJoin(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(2)
	succeed(t, f.file(2).edit(func(c *deploy.Cluster) error { c.Revision += 5; return nil }))
	succeed(t, f.revise(t.Context(), joinOf("new")))
	f.start(2)
	for range 10 {
		succeed(t, f.FollowMoves(t.Context()))
	}
	eventually(t, "the machine knew of the join", func() bool { return len(f.file(2).Hosts) == 4 })
}

func TestAMachineWithAnotherSecretBarsNoMove(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(2)
	succeed(t, f.file(2).edit(func(c *deploy.Cluster) error { c.Secret += "x"; return nil }))
	f.start(2)
	must(f.requireMobile(t.Context()))
}
