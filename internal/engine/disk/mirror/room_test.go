package mirror_test

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
	"instep/internal/selftest/known"
)

func TestCopiesStayWithinAThirdOfTheHostsDiskBudgets(t *testing.T) {
	h, k := pair(t, 0)
	h.write(4*retain, k.pump)
	c := *k.cluster
	machine := c.Hosts[0].Machine
	const budget = 3 * retain
	c.DiskMiB = 3 * budget >> 20 / int64(len(c.HostsOf(machine)))
	room := mirror.NewRoom(&c, machine)
	_, err := mirror.OpenKeeper(&c, machine, verdict.Share{Hosts: []int{0}}, room, slog.New(slog.DiscardHandler))
	must(t, err)
	if got := room.Pressure(); got < mirror.Short {
		t.Fatalf("copies of %d bytes, with room for %d, give the pressure %d", k.Size(), budget, got)
	}
	k.pressure = mirror.Short
	if h.write(4*retain, k.check); k.Size() > budget {
		t.Errorf("the copies take %d bytes of %d", k.Size(), budget)
	}
}

func TestTheCopiesBudgetGrowsWithTheSecondKeeper(t *testing.T) {
	h, k := pair(t, 0)
	h.write(4*retain, k.pump)
	for machines, want := range map[int]mirror.Pressure{2: mirror.Short, 3: mirror.Tight} {
		c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: machines, Layout: deploy.HostLayout, Hosts: machines, Port: 7000})
		must(t, err)
		for id := range c.Hosts {
			c.Hosts[id].Machine = fmt.Sprint("m", id)
		}
		must(t, c.Reindex())
		c.Dir = k.cluster.Dir
		c.DiskMiB = 2 * k.Size() >> 20
		room := mirror.NewRoom(c, "m1")
		_, err = mirror.OpenKeeper(c, "m1", verdict.Share{Hosts: []int{0}}, room, slog.New(slog.DiscardHandler))
		must(t, err)
		if got := room.Pressure(); got != want {
			t.Errorf("on %d machines, copies of half a host's budget give the pressure %d, not %d", machines, got, want)
		}
	}
}

func TestACopyBeyondItsBudgetOutlivesItsHostsDisk(t *testing.T) {
	h, k := pair(t, 0)
	k.pressure = mirror.Short
	h.write(4*retain, k.check)
	h.loseDisk()
	k.subscribe()
	var wrong error
	if expect(t, k, mirror.Sealed, mirror.Live)[0].Lacking {
		wrong = errors.New("no disk has the checkpoints from which a new check could follow the lost log")
	}
	known.Issue(t, "copies-beyond-their-budget-leave-a-gap", wrong)
}

func TestACopyBeyondItsBudgetWaitsForItsCheck(t *testing.T) {
	h, k := pair(t, 0)
	h.write(retain, k.pump)
	for _, c := range []struct {
		allowance int64
		pressure  mirror.Pressure
		pauses    bool
	}{{retain / 2, mirror.Tight, false}, {2 * retain, mirror.Short, false}, {retain / 2, mirror.Short, true}} {
		if k.Allow(c.allowance, c.pressure); k.Paused() != c.pauses {
			t.Errorf("want %+v", c)
		}
	}
	// The check has read all of it, but holds its pin for a silent host.
	if k.Pin(mirror.Pin{}, k.parts()[0].End.Clock); k.Paused() {
		t.Error("the copy and its check wait for each other")
	}
}
