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

// A host sends its backlog far faster than the copier fetches a checkpoint.
func TestACopyThatAwaitsItsBasesKeepsToItsBudget(t *testing.T) {
	const allowance = retain / 2
	h := startHost(t, machine(t), 0, 0)
	first := openKeeper(t, machine(t), h, nil)
	first.subscribe()
	h.write(4*retain, first.check)
	first.hangUp(false)
	h.write(4 * retain)

	k := openKeeper(t, machine(t), h, nil)
	k.pressure, k.pipe = mirror.Short, new(pipe)
	k.Allow(allowance, mirror.Short)
	stream, grant, err := h.source.Subscribe(k.Request(), k.pipe)
	must(t, err)
	k.stream = stream
	must(t, k.Begin(grant))
	if len(grant.Bases) == 0 {
		t.Fatal("the copy needs no base")
	}
	for isLive := false; !isLive && !k.Paused(); k.receive() {
		isLive, err = stream.CatchUp()
		must(t, err)
	}
	const piece = 1<<20 + 64<<10 // the most that one call sends
	if ahead := k.Size() - (grant.Pin - grant.From.Position); ahead > allowance+piece {
		t.Errorf("the copy has %d bytes beyond the pin, and is allowed %d", ahead, allowance)
	}
	must(t, k.Upkeep(mirror.Files(h.cluster), nil, mirror.Short))
	if part := k.parts()[0]; !part.startsAt(grant.Pin) || part.End.Position < grant.Pin {
		t.Errorf("no check can start in the paused copy: %+v", part.Status)
	}
}

func TestAPausedCopyThatHasShedItsBasesBeginsAgainForANewCheck(t *testing.T) {
	h, k := pair(t, 0)
	k.pressure = mirror.Short
	h.write(4*retain, k.check)
	h.write(retain, k.pump)
	if k.Allow(retain/2, mirror.Short); !k.Paused() || !k.parts()[0].Lacking {
		t.Fatal("the copy is to be paused, and without bases")
	}
	if k.Prepare(); k.Paused() {
		t.Fatal("the check waits for bases, and the copy for the check")
	}
	before := k.Size()
	h.write(retain)
	if _, _, err := k.Receive(k.pipe); err == nil || k.Size() != before {
		t.Errorf("the stream goes on: %v", err)
	}
}

// A check that has replayed a dropped part may be unable to judge some of it before it has the next.
func TestACopyAfterADroppedPartGoesOnOnceTheCheckHasReadThat(t *testing.T) {
	h, k := pair(t, 8*retain)
	h.write(1<<20, k.check)
	judged := k.parts()[0].End.Clock
	h.write(1<<20, k.pump)
	k.hangUp(false)
	h.write(9 * retain)

	k.pressure, k.pipe = mirror.Short, new(pipe)
	k.Allow(retain/2, mirror.Short)
	stream, grant, err := h.source.Subscribe(k.Request(), k.pipe)
	must(t, err)
	k.stream = stream
	must(t, k.Begin(grant))
	must(t, k.Upkeep(mirror.Files(h.cluster), nil, mirror.Short))
	listed, err := mirror.Parts(mirror.Files(k.cluster), 0, h.id)
	must(t, err)
	dropped, err := listed[0].Status()
	must(t, err)

	k.Prepare()
	k.Pin(k.Released(), judged)
	if k.Pass(judged); dropped.State != mirror.Dropped || !k.Paused() {
		t.Fatalf("the copy is to wait until the check is through the part before it: %+v", dropped)
	}
	if k.Pass(dropped.End.Clock); k.Paused() {
		t.Fatal("the copy and its check wait for each other")
	}
	for isLive := false; !isLive && !k.Paused(); k.receive() {
		isLive, err = stream.CatchUp()
		must(t, err)
	}
	must(t, k.Upkeep(mirror.Files(h.cluster), nil, mirror.Short))
	if part := k.parts()[1]; !part.startsAt(part.End.Position) {
		t.Errorf("the check cannot go on in the next part: %+v", part.Status)
	}
}

func TestCopiesBeyondTheirBudgetTakeNoMore(t *testing.T) {
	h, k := pair(t, 0)
	k.pressure = mirror.Short
	h.write(4*retain, k.check)
	k.Allow(1, mirror.Short)
	k.Prepare()
	k.hangUp(false)
	k.pipe = new(pipe)
	stream, grant, err := h.source.Subscribe(k.Request(), k.pipe)
	must(t, err)
	k.stream = stream
	must(t, k.Begin(grant))
	for isLive := false; !isLive && !k.Paused(); k.receive() {
		isLive, err = stream.CatchUp()
		must(t, err)
	}
	var wrong error
	if k.Size() > retain/8 {
		wrong = fmt.Errorf("a copy with no room took %d bytes, so that a check can start", k.Size())
	}
	known.Issue(t, "copies-of-logs-fill-the-disk-and-stop-writes", wrong)
}
