package mirror_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/verdict"
)

// covered gives a host whose first keeper covers it, so that the second's stream is lazy.
func covered(t *testing.T) (h *host, checker, standby *keeper) {
	h, checker = pair(t, 0)
	standby = openKeeper(t, machine(t), h, nil)
	standby.subscribe()
	must(t, checker.stream.Advise(mirror.Advice{Role: mirror.Cover}))
	must(t, standby.stream.Advise(mirror.Advice{Role: mirror.Standby}))
	return h, checker, standby
}

// isEager reports whether, after a tick, a block leaves for the keeper ahead of its message.
func (k *keeper) isEager() bool {
	k.pump()
	k.host.block("a step")
	k.host.source.Sent(0, nil, 0)
	k.host.source.Send()
	return k.pipe.Len() > 0
}

func TestAStandbyIsLazyOnlyWhileACheckerCoversTheHost(t *testing.T) {
	for name, fail := range map[string]func(*keeper){
		"does not acknowledge": func(k *keeper) { k.pipe.overdue = true },
		"has a queue":          func(k *keeper) { k.pipe.blocked = true; k.isEager() },
		"hangs up":             func(k *keeper) { k.hangUp(false) },
		"stores nothing":       func(k *keeper) { must(t, k.stream.Advise(mirror.Advice{})) },
		"stands by too":        func(k *keeper) { must(t, k.stream.Advise(mirror.Advice{Role: mirror.Standby})) },
	} {
		h, checker, standby := covered(t)
		other, _, err := h.source.Subscribe(mirror.Request{Slots: []int{1}}, new(pipe))
		for isLive := false; err == nil && !isLive; {
			isLive, err = other.CatchUp()
		}
		must(t, err)
		must(t, other.Advise(mirror.Advice{Role: mirror.Cover}))
		if !checker.isEager() || standby.isEager() || !standby.IsLazy() {
			t.Fatal("the standby's stream is not the lazy one")
		}
		if fail(checker); !standby.isEager() {
			t.Errorf("the standby stays lazy when the checker %s", name)
		}
	}
}

func TestAStandbyGetsAtOnceWhatTheCheckersConnectionHoldsBack(t *testing.T) {
	h, checker, standby := covered(t)
	checker.subscribe() // its stream now comes after the standby's
	must(t, checker.stream.Advise(mirror.Advice{Role: mirror.Cover}))
	standby.pump()
	for _, isHeld := range []bool{false, true, false} {
		checker.pipe.blocked = isHeld
		h.block("a step")
		h.source.Sent(0, nil, 0)
		h.source.Send()
		if got := standby.pipe.Len(); got > 0 != isHeld {
			t.Errorf("the checker's connection holds back: %t; the standby gets %d bytes", isHeld, got)
		}
		standby.receive()
	}
}

func TestAToppedUpCopyHasEachBlockOnce(t *testing.T) {
	h, checker, standby := covered(t)
	topUp := func(size int) {
		t.Helper()
		h.write(size)
		checker.pump()
		must(t, standby.TopUp(overHTTP(mirror.Files(checker.cluster))))
		same(t, standby.parts()[0].chunks, h.written)
	}
	goOn := func() {
		t.Helper()
		h.block("later")
		standby.pump()
		same(t, expect(t, standby, mirror.Live)[0].chunks, h.written)
	}
	goOn()
	topUp(5 << 20) // its stream was only slow
	goOn()

	standby.hangUp(true)
	request := standby.Request()
	topUp(1 << 20) // while it asks for the next
	standby.pipe = new(pipe)
	stream, grant, err := h.source.Subscribe(request, standby.pipe)
	must(t, err)
	standby.stream = stream
	must(t, standby.Begin(grant))
	goOn()
}

func TestACopyIsNotToppedUpFromAnotherBranch(t *testing.T) {
	h, checker, standby := covered(t)
	h.block("lost")
	standby.pump()
	standby.hangUp(true)
	kept := h.written
	h.cutPower()
	h.write(1 << 20)
	checker.subscribe()
	must(t, standby.TopUp(mirror.Files(checker.cluster)))
	same(t, standby.parts()[0].chunks, kept)
}

// The host sends its last block only to the checker, and falls silent.
func TestAStandbyFetchesWhatALostHostSentOnlyToTheChecker(t *testing.T) {
	h, checker := pair(t, 0)
	must(t, checker.stream.Advise(mirror.Advice{Role: mirror.Cover}))
	standby := machine(t)
	standby.Hosts[0].Admin, _ = h.serve()
	standby.Hosts[1].Admin, _ = startHost(t, checker.cluster, 1, 0).serve()
	standby.Hosts[0].Machine, standby.Hosts[1].Machine = "lost", "first"
	must(t, standby.Reindex())
	client, err := admin.NewClient(standby)
	must(t, err)
	share := verdict.Share{Groups: []int{0}, Hosts: []int{0}, Checkers: []string{"first", "second"}}
	k, err := mirror.OpenKeeper(standby, "second", share, mirror.NewRoom(standby, ""), slog.New(slog.DiscardHandler))
	must(t, err)
	defer k.Close()
	k.StandBy(true)
	k.Keep(share.Hosts, client)
	await := func(what string, meanwhile func()) {
		t.Helper()
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			meanwhile()
			parts, err := mirror.Parts(mirror.Files(standby), 0, 0)
			if must(t, err); len(parts) > 0 {
				if status, _ := parts[0].Status(); status.End.Position == h.log.Position() {
					return
				}
			}
		}
		t.Fatalf("the standby never had %s", what)
	}
	for _, what := range []string{"a first block", "one from a lazy stream"} {
		h.block(what)
		await(what, func() { h.source.Tick(clock.Add(1_000_000)) })
	}
	gone := httptest.NewServer(http.NotFoundHandler())
	defer gone.Close()
	roster := machine(t)
	roster.Hosts[0].Admin, roster.Hosts[1].Admin = gone.Listener.Addr().String(), standby.Hosts[1].Admin
	client, err = admin.NewClient(roster)
	must(t, err)
	k.Keep(share.Hosts, client) // so that no new stream brings the block
	h.log.Begin(clock.Add(2))
	h.log.Add(0, []byte("the last"))
	must(t, h.log.End())
	h.source.Sent(0, nil, 0)
	h.source.Send()
	checker.receive()
	await("the last block", func() {})
}
