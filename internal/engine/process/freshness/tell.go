package freshness

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/machine"
)

// repeatEvery is how often an idle host says the same again, for a referee that has lost its disk.
const repeatEvery = 5 * time.Second

// Tell keeps the referees up to date with the host's receipt, whose changes written announces. When ctx ends, it gives them a moment to take the last.
// It must follow the boot, since a disk that has not been accepted would overwrite the evidence against it.
func (h Host) Tell(ctx context.Context, written <-chan struct{}, hearing *Hearing) {
	referees := h.referees()
	if len(referees) == 0 {
		return
	}
	for c := hearing.Comparison; c != nil && c.conclude(ctx, h, hearing.Object) != nil; {
		if machine.Sleep(ctx, tellEvery) != nil {
			return
		}
	}
	calls, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var flushed atomic.Pointer[record.Receipt]
	var all sync.WaitGroup
	var news []chan struct{}
	for _, referee := range referees {
		c := make(chan struct{}, 1)
		news = append(news, c)
		all.Go(func() { (&teller{Host: h, referee: referee, flushed: &flushed, hearing: hearing}).run(calls, c) })
	}
	for isAwaited := h.awaitsHearing(); ; {
		isLast := ctx.Err() != nil
		content, _ := os.ReadFile(h.Machine.Receipt(h.ID)) // the next round tries again
		if receipt := record.ReadReceipt(content); receipt != nil {
			flushed.Store(receipt)
			for _, c := range news {
				signal(c)
			}
		}
		if isLast {
			break
		}
		if !isAwaited {
			_ = machine.Sleep(ctx, tellEvery) // the select sees the end
		}
		select {
		case <-written:
		case <-time.After(repeatEvery):
		case <-ctx.Done():
		}
	}
	for _, c := range news {
		close(c)
	}
	time.AfterFunc(flushEvery, cancel)
	all.Wait()
}

// teller is a host's line to one referee.
type teller struct {
	Host
	referee int
	flushed *atomic.Pointer[record.Receipt]
	hearing *Hearing

	stream net.Conn // nil if none is open
	hangUp context.CancelFunc
}

// run tells the referee of any news, and tries again while that fails, until the channel is closed.
func (t *teller) run(ctx context.Context, news <-chan struct{}) {
	var retry <-chan time.Time
	for isDeaf := false; ; {
		select {
		case <-retry:
			retry = nil
		case _, isOpen := <-news:
			if !isOpen && retry != nil {
				_ = t.tell(ctx, t.flushed.Load()) // there is no later try
			}
			if !isOpen {
				return
			}
		}
		flushed := t.flushed.Load()
		if retry == nil {
			wasOpen := t.stream != nil
			err := t.tell(ctx, flushed)
			if err != nil && wasOpen { // the referee may only have restarted
				err = t.tell(ctx, flushed)
			}
			if isDeaf = isOfEarlierRelease(err); isDeaf {
				retry = time.After(flushEvery)
			} else if err != nil {
				retry = time.After(tellEvery)
			} else {
				t.hearing.noted.Do(func() { _ = t.noteHeard() }) // the next start tries again
			}
		}
		if retry == nil || isDeaf { // an upgrade from a release that keeps no positions must not stop the host
			t.hearing.note(t.referee, flushed.Place.Position)
		}
	}
}

func (h Host) noteHeard() error {
	if _, missing := os.Stat(h.withData(heardNote)); missing == nil {
		return nil
	}
	return h.noteWithData(heardNote, "")
}

// tell opens a stream if there is none, and closes one that fails.
func (t *teller) tell(ctx context.Context, flushed *record.Receipt) (err error) {
	if t.stream == nil {
		ctx, t.hangUp = context.WithCancel(ctx)
		t.stream, err = t.dial(ctx)
	}
	if err == nil {
		err = send(t.stream, flushed)
	}
	if err != nil {
		t.hangUp()
		t.stream = nil
	}
	return err
}

func send(stream net.Conn, flushed *record.Receipt) error {
	report := make([]byte, reportSize)
	flushed.Store(report)
	_ = stream.SetDeadline(time.Now().Add(callTimeout)) // the write fails too
	if _, err := stream.Write(report); err != nil {
		return err
	}
	_, err := io.ReadFull(stream, report[:1])
	return err
}

func (t *teller) dial(ctx context.Context) (net.Conn, error) {
	if c := t.hearing.Comparison; c != nil {
		if err := c.askLate(ctx, t.referee, t.hearing.Object); err != nil {
			return nil, err
		}
	}
	client, err := admin.NewClient(t.Machine.Current()) // the referee may have moved
	if err != nil {
		return nil, err
	}
	seat, _ := json.Marshal(t.seat()) // its types cannot fail
	stream, _, err := client.Stream(ctx, t.referee, KeepPath, seat)
	return stream, err
}
