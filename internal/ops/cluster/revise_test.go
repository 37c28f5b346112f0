package cluster

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
	"instep/runtime/schema"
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

// voteOut leaves what a repair of m2 does that dies before its announcement.
func (f *fleet) voteOut() {
	succeed(f.t, f.revise(f.t.Context(), joinOf("spare")))
	f.spread(f.t.Context())
	f.folders, f.ended = append(f.folders, folder(f.t, *f.Cluster)), append(f.ended, nil)
	f.ended[3] = supervise(f.folders[3], "spare")
	f.awaitRun(3)
	f.stop(2)
	p := &proposer{Folder: f.Folder}
	next := must(must(f.Cluster.Resize([]string{"spare"}, []string{"m2"})).Fork([]int{2}, placement.Rebuilding))
	ballot := p.nextBallot()
	ballot.Number, ballot.Proposal = ballot.Number+ballotGap, new(next.Roster())
	must(p.poll(f.t.Context(), []int{0, 1}, ballot))
}

func TestAnAbandonedRepairRemovesNoMachineThatIsBack(t *testing.T) {
	t.Parallel()
	for name, withdraw := range map[string]func(*fleet){
		"by a later change": func(*fleet) {},
		"by a voter": func(f *fleet) {
			must(f.file(1).Repair(f.t.Context(), "m1", nil, ResizeOptions{}))
			f.stop(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 3)
			f.voteOut()
			f.stop(0)
			f.start(2)
			if _, waits := errors.AsType[*Unfinished](f.revise(t.Context(), joinOf("early"))); !waits {
				t.Error("the vote was settled without a machine that may have the change")
			}
			f.start(0)
			withdraw(f)
			if succeed(t, f.revise(t.Context(), joinOf("new"))); len(f.NodesOf("m2")) != 1 || len(f.Hosts) != 5 {
				t.Error(f.Hosts)
			}
		})
	}
}

func TestAnUpgradeDoesNotCallMovedNodesDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	succeed(t, f.revise(t.Context(), joinOf("spare")))
	f.spread(t.Context())
	v := &version{Version: mixed.Version{Schema: &schema.Schema{}}}
	r := newRoller(f.Folder, v, v, UpgradeOptions{})
	const why = "1 of 3 nodes are down"
	requireRefusal(t, r.stalled(t.Context(), why), why)

	f.stop(2)
	succeed(t, f.file(0).revise(t.Context(), func(c *deploy.Cluster) (*deploy.Cluster, error) {
		return must(c.Resize([]string{"spare"}, []string{"m2"})).Fork([]int{2}, placement.Rebuilding)
	}))
	requireRefusal(t, r.stalled(t.Context(), why), "nodes have moved")
}
