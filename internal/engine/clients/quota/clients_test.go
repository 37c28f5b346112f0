package quota

import (
	"testing"
	"time"
)

const tick = 100 * time.Millisecond

type client struct {
	*Seat
	backlog             Backlog
	inKernel            int
	turnedAway, dropped bool
}

func (c *client) Backlog() Backlog { return c.backlog }
func (c *client) Undelivered() int { return c.backlog.Unread + c.inKernel }
func (c *client) TurnAway()        { c.turnedAway = true }
func (c *client) Drop()            { c.dropped = true }

func arrive(all *Clients) *client {
	c := new(client)
	c.Seat = all.Arrive(c)
	return c
}

func holding(all *Clients, b Backlog, now time.Duration) *client {
	c := arrive(all)
	c.backlog = b
	c.Hold(b, now)
	all.Shed(now)
	return c
}

func TestNewcomersMakeRoomAndAdmittedClientsStay(t *testing.T) {
	all := NewClients(0, forClients(0, 0)-16) // 16 seats, of which 2 are for newcomers
	var silent, served []*client
	for range 100 {
		silent = append(silent, arrive(all))
	}
	for c := arrive(all); c.Admit(); c = arrive(all) {
		served = append(served, c)
	}
	if len(served) != 14 || !silent[98].turnedAway || silent[99].turnedAway {
		t.Fatalf("%d clients were admitted, and the last silent ones are %+v and %+v", len(served), silent[98], silent[99])
	}
	for _, c := range served {
		if c.turnedAway || !c.Admit() {
			t.Fatal("an admitted client lost its seat")
		}
	}
	served[0].Leave()
	served[0].Leave()
	if !arrive(all).Admit() || arrive(all).Admit() {
		t.Error("a client that left did not free exactly one seat")
	}
}

func TestOnlyAClientThatMovesNothingIsDropped(t *testing.T) {
	all := NewClients(0, 0)
	reader := holding(all, Backlog{Unread: 1 << 20}, 0)
	sender := holding(all, Backlog{Partial: 1 << 20}, 0)
	slow := holding(all, Backlog{Unread: 1 << 20}, 0)
	delayed := holding(all, Backlog{Partial: 1 << 20, Excused: true}, 0)
	small := holding(all, Backlog{Unread: Small}, 0)
	for now := tick; now <= 2*patience; now += tick {
		slow.backlog.Unread--
		all.Shed(now)
		if reader.dropped != (now > patience) || sender.dropped != (now > patience) || slow.dropped || delayed.dropped || small.dropped {
			t.Fatalf("after %v: %+v %+v %+v %+v %+v", now, reader, sender, slow, delayed, small)
		}
	}
	if want := slow.backlog.Unread + delayed.backlog.Partial; all.Buffered() != want {
		t.Errorf("%d bytes are counted, not %d", all.Buffered(), want)
	}
}

func TestTheBoundOnBuffersCostsTheWorstFirst(t *testing.T) {
	all := NewClients(0, 0)
	modest := holding(all, Backlog{Unread: 1 << 20}, 0)
	for range 100 {
		holding(all, Backlog{Unread: 16 << 20}, 0)
		if all.Buffered() > all.Buffers || modest.dropped {
			t.Fatalf("%d bytes are held, and the modest client is %+v", all.Buffered(), modest)
		}
	}
	for now := tick; now < 2*crowdedPatience; now += tick {
		modest.backlog.Unread--
		all.Shed(now)
	}
	if all.Crowded() || modest.dropped {
		t.Errorf("%d bytes are still held, and the modest client is %+v", all.Buffered(), modest)
	}
}

func TestAPauseOfTheHostIsNotItsClientsFault(t *testing.T) {
	all := NewClients(0, 0)
	c := holding(all, Backlog{Unread: 1 << 20}, 0)
	if all.Shed(2 * patience); c.dropped {
		t.Error("the client had no chance to read")
	}
}

func TestHalfSentRequestsMakeRoomForOthers(t *testing.T) {
	all := NewClients(0, 0)
	sender := holding(all, Backlog{Partial: 1 << 20}, 0)
	for range all.Buffers/Small + 1 {
		holding(all, Backlog{Partial: Small}, 0)
	}
	if arrive(all).MayBeLarge() {
		t.Fatal("the parts do not count")
	}
	sender.backlog.Partial++
	if all.Shed(tick); sender.dropped || !arrive(all).MayBeLarge() {
		t.Errorf("%d bytes are still held, and the client that goes on sending is %+v", all.Buffered(), sender)
	}
}

func TestAClientThatTakesItsRepliesFromTheKernelIsKept(t *testing.T) {
	for _, size := range []int{1 << 20, defaultBuffers * 3 / 4} {
		all := NewClients(0, 0)
		c := holding(all, Backlog{Unread: size}, 0)
		c.inKernel = 256 << 10
		for now := tick; now <= 2*patience; now += tick {
			c.inKernel -= 200
			if all.Shed(now); c.dropped {
				t.Fatalf("with %d bytes unread, it was dropped after %v", size, now)
			}
		}
	}
}
