package freshness

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/placement"
)

func newReferee(t *testing.T) *Referee {
	c := &deploy.Cluster{Dir: t.TempDir(), Table: placement.Table{Hosts: make([]deploy.Host, 2)}}
	if err := os.Mkdir(filepath.Join(c.Dir, "run"), 0o700); err != nil {
		t.Fatal(err)
	}
	return &Referee{Host: Host{machine.Machine{Cluster: c}, 0}}
}

func TestAnEmptyDiskVouchesForNobodyUntilItsLossIsAccepted(t *testing.T) {
	referee := newReferee(t)
	for _, booted := range []bool{false, true} {
		referee.Booted.Store(booted)
		if _, err := referee.Position(t.Context(), Question{Seat: Seat{Host: 1}}); (err == nil) != booted {
			t.Errorf("booted: %v, and the error is %v", booted, err)
		}
	}
}

func TestOnlyAHostsLatestStreamIsHeardAndOnlyWhileItIsAllowed(t *testing.T) {
	referee, seat := newReferee(t), Seat{Host: 1}
	var isBarred atomic.Bool
	var streams sync.WaitGroup
	t.Cleanup(streams.Wait)
	open := func() net.Conn {
		own, theirs := net.Pipe()
		t.Cleanup(func() { _ = own.Close() })
		streams.Go(func() {
			if err := referee.Keep(seat, theirs, func() bool { return !isBarred.Load() }); err != nil {
				t.Error(err)
			}
			_ = theirs.Close()
		})
		return own
	}
	tell := func(stream net.Conn, position, kept int64) {
		t.Helper()
		refusal := send(stream, &record.Receipt{Place: record.Place{Position: position}})
		got, err := referee.Position(t.Context(), Question{Seat: seat})
		if err != nil || got.Flushed.Place.Position != kept || (refusal == nil) != (position == kept) {
			t.Fatalf("telling %d gave %v, and the referee has %v (%v)", position, refusal, got.Flushed, err)
		}
	}
	first := open()
	tell(first, 1, 1)
	tell(first, 5, 5)
	second := open()
	tell(second, 3, 3)
	tell(first, 6, 3)
	isBarred.Store(true)
	tell(second, 4, 3)
}

func TestANotedStartContestsAReportUntilTheNext(t *testing.T) {
	referee, seat := newReferee(t), Seat{Host: 1}
	own, theirs := net.Pipe()
	kept := make(chan error)
	go func() { kept <- referee.Keep(seat, theirs, func() bool { return true }) }()
	ask := func(note bool) bool {
		restarted := &Referee{Host: referee.Host, told: referee.told} // as its twins would say
		p, err := restarted.Position(t.Context(), Question{Seat: seat, Note: note})
		if noError(t, err); p.Flushed == nil {
			t.Fatal("the report is gone")
		}
		return p.Contested
	}
	for range 2 {
		noError(t, send(own, &record.Receipt{Place: record.Place{Position: 1}}))
		if got := [...]bool{ask(false), ask(true), ask(false)}; got != [...]bool{false, false, true} {
			t.Errorf("before, during and after such a start it is contested: %v", got)
		}
	}
	noError(t, errors.Join(own.Close(), <-kept))
}

func TestAPositionThatMayHaveGoneBackDoesNotStandForASilentReferees(t *testing.T) {
	referee, seat := newReferee(t), Seat{Host: 1}
	referee.Machine.ID = rand.Text()
	noError(t, referee.Machine.PrepareWitnesses())
	t.Cleanup(func() { noError(t, os.RemoveAll(referee.Machine.WitnessDir())) })
	referee.Booted.Store(true)
	tell := func(position int64) {
		own, theirs := net.Pipe()
		kept := make(chan error)
		go func() { kept <- referee.Keep(seat, theirs, func() bool { return true }) }()
		noError(t, errors.Join(send(own, &record.Receipt{Place: record.Place{Position: position}}), own.Close(), <-kept))
	}
	expect := func(when string, isCurrent bool) {
		if p, err := referee.Position(t.Context(), Question{Seat: seat, Note: true}); err != nil || p.Flushed == nil || p.Booted != isCurrent || !isCurrent && !p.Contested {
			t.Errorf("%s it answers %+v, %v", when, p, err)
		}
	}
	tell(1)
	snapshot, err := os.ReadFile(referee.file(seat))
	tell(2)
	expect("once it has been told", true)
	expect("once it has noted a start", true)
	noError(t, errors.Join(err, os.WriteFile(referee.file(seat), snapshot, 0o600)))
	expect("on an old disk", false)
	noError(t, errors.Join(os.RemoveAll(referee.Machine.WitnessDir()), referee.Machine.PrepareWitnesses()))
	referee = &Referee{Host: referee.Host}
	referee.Booted.Store(true)
	expect("after a reboot", false)
	noError(t, os.RemoveAll(referee.Machine.WitnessDir()))
	tell(3)
	expect("once it has been told again, though a logout has taken the twin's folder", true)
}

func TestOutputsWaitUntilHalfOfTheRefereesHaveTheirFlush(t *testing.T) {
	h := &Hearing{Wake: func() {}}
	h.Follow(Host{machine.Machine{Cluster: groupOfFive(t)}, 0})
	for _, c := range []struct {
		referee        int
		heard, covered int64
	}{{1, 5, 0}, {1, 9, 0}, {2, 7, 7}, {3, 3, 7}, {4, 12, 9}} {
		if h.note(c.referee, c.heard); !h.Covers(c.covered) || h.Covers(c.covered+1) {
			t.Errorf("after %+v, outputs leave up to %d", c, h.position)
		}
	}
}
