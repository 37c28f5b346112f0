package link

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
)

// strangers gives two hosts that share no group, after a letter from the first has waited for their handshake.
func strangers(t *testing.T, letter string) (from, to *end) {
	cluster, err := deploy.Place(deploy.Plan{Groups: 2, Replicas: 1, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	from, to = &end{now: time.Second}, &end{now: time.Second}
	for host, e := range []*end{to, from} {
		e.Mesh, _ = New(Config{Net: e, Cluster: cluster, Host: host, Receiver: e, Logger: slog.New(slog.DiscardHandler), Random: rand.Uint64})
	}
	from.Post(0, &Envelope{Resource: Mail}, []byte(letter))
	to.handler = to.accept(to)
	for range 2 + len(letter)/fullFrame {
		from.carry(to, len(from.out)+maxFrame)
		to.carry(from, maxFrame)
	}
	if len(to.got) != 1 || to.got[0].body != letter {
		t.Fatalf("%d letters arrived", len(to.got))
	}
	return from, to
}

// wait lets time pass for an end.
func (e *end) wait(d time.Duration) {
	e.now += d
	e.Tick()
}

func TestAConnectionForLettersIsSilentAndEndsOnceIdle(t *testing.T) {
	from, to := strangers(t, strings.Repeat("x", 2*maxUndialled))
	to.wait(deadAfter / 2)
	to.carry(from, maxFrame)
	from.wait(idleFor / 2)
	to.wait(idleFor / 2)
	if from.closed || to.closed || len(from.out)+len(to.out) > 0 {
		t.Fatal("an idle connection was used or closed")
	}
	if from.wait(idleFor); !from.closed {
		t.Error("it is still open")
	}
}

func TestAConnectionThatConfirmsNoLetterIsGivenUp(t *testing.T) {
	from, _ := strangers(t, "x")
	if from.wait(2 * deadAfter); !from.closed {
		t.Error("it is still open")
	}
}

func TestAHostHasMetTheSenderOfALetter(t *testing.T) {
	_, to := strangers(t, "x")
	if to.wait(3 * idleFor); to.Met()[1] != to.Cluster.Hosts[1].Generation {
		t.Errorf("it has met %v", to.Met())
	}
}
