package freshness

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// groupOfFive has a host on each of five machines, none of which runs.
func groupOfFive(t *testing.T) *deploy.Cluster {
	plan := deploy.Plan{Groups: 1, Replicas: 5, Layout: deploy.NodeLayout, Port: 7000}
	for m := range plan.Replicas {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: fmt.Sprint("127.0.0.", m+1)})
	}
	c, err := deploy.Place(plan)
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	if err := (machine.Machine{Cluster: c}).PrepareWitnesses(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(c.WitnessDir()) })
	return c
}

func openRegistry(t *testing.T, c *deploy.Cluster, id int) *Registry {
	h := Host{machine.Machine{Cluster: c}, id}
	lives, err := h.Lives(slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	r, err := h.Registry(lives, false)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestNoRefereeVouchesAfterAChangeOfSeatsOrForAnEndedLife(t *testing.T) {
	for name, change := range map[string]func(referee *Registry){
		"nothing":             func(*Registry) {},
		"a peer was replaced": func(referee *Registry) { referee.Machine.Hosts[4].Generation++ },
		"the life has ended":  func(referee *Registry) { referee.lives.Learn(0, map[string]bool{"first": true, "second": false}) },
	} {
		c := groupOfFive(t)
		theirs := *c
		theirs.Hosts = slices.Clone(c.Hosts)
		r, referee := openRegistry(t, c, 0), openRegistry(t, &theirs, 1)
		r.seal = &seal{Referees: map[int]peer{1: {Register: referee.register.ID}}, Life: "first", Seating: seating(c, 0)}
		change(referee)
		e, err := referee.Answer(t.Context(), Notice{Host: 0, Life: r.seal.Life})
		if err != nil || r.vouches(1, e) != (name == "nothing") {
			t.Errorf("after %s, it vouches: %v (%v)", name, r.vouches(1, e), err)
		}
	}
}

func TestARefereeAnswersAfterItsMemoryHasBeenEmptied(t *testing.T) {
	c := groupOfFive(t)
	r := openRegistry(t, c, 0)
	if err := os.RemoveAll(c.WitnessDir()); err != nil {
		t.Fatal(err)
	} else if _, err := r.Answer(t.Context(), Notice{Host: 1, Add: starts{5: true}}); err != nil {
		t.Fatal(err)
	} else if !openRegistry(t, c, 0).Starts[1][5] {
		t.Error("a restart forgot the start")
	}
}

func TestARepeatedNoticeIsNotStoredAgainAndTheStatusWaitsForNone(t *testing.T) {
	r := openRegistry(t, groupOfFive(t), 0)
	for _, isNews := range []bool{true, false} {
		_ = os.Remove(r.registerFile()) // the check below would fail
		_, err := r.Answer(t.Context(), Notice{Host: 1, Add: starts{5: true}})
		if _, missing := os.Stat(r.registerFile()); err != nil || (missing == nil) != isNews {
			t.Errorf("news: %v; errors: %v, %v", isNews, err, missing)
		}
	}
	r.mu.Lock() // as during a flush
	defer r.mu.Unlock()
	if r.MayLink() || r.Missing() != "" {
		t.Error("it has begun to register")
	}
}

func TestAKillAfterASealHasCountedKeepsTheWitnessArmed(t *testing.T) {
	h := Host{machine.Machine{Cluster: groupOfFive(t)}, 0}
	witness := make([]byte, record.WitnessSize(1))
	err := errors.Join(os.MkdirAll(filepath.Join(h.Machine.DataDir(0), record.SegmentName(1)), 0o700), h.noteWithData(".lives", "first"), h.NoteWitness(witness))
	(&record.Witness{Log: 1, Armed: []byte{1}}).Store(witness, 0)
	if err := errors.Join(err, h.Vouched(), h.NoteWitness(witness)); err != nil || !record.ReadWitness(witness).IsArmed(0) {
		t.Error("the next start disarmed it", err)
	}
}

func TestNoRefereeVouchesForAHostThatClaimsAnothersNode(t *testing.T) {
	c := groupOfFive(t)
	r := &Referee{Host: Host{machine.Machine{Cluster: c}, 0}}
	r.Booted.Store(true)
	for _, holder := range []int{1, 2} {
		if p, err := r.Position(t.Context(), Question{Seat: Seat{Host: 1}, Nodes: nodesOn(c, holder)}); err != nil || (p.Unfit == "") != (holder == 1) {
			t.Errorf("for the nodes of host %d, it answers %+v (%v)", holder, p, err)
		}
	}
}
