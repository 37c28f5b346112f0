// Package outlet writes a host's messages on a goroutine of its own. Their file or pipe may hang, and the loop must not.
package outlet

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxBytes is about how much may wait. Further messages are dropped, and their number is logged.
	maxBytes = 16 << 20
	// overhead is about the size of a message without its texts.
	overhead = 256
	// patience is how long Flush waits for one message.
	patience = 5 * time.Second
)

// Outlet is a queue of messages, which leave in order.
type Outlet struct {
	log *slog.Logger

	mu      sync.Mutex
	waiting []message // the first is being written
	bytes   int
	dropped int
	written chan struct{} // closed and replaced after each message
}

type message struct {
	size  int
	write func()
}

// New makes an outlet for log's messages.
func New(log *slog.Logger) *Outlet { return &Outlet{log: log, written: make(chan struct{})} }

// Logger is the log, behind the queue.
func (o *Outlet) Logger() *slog.Logger { return slog.New(handler{o, o.log.Handler()}) }

// Put queues a message of about that many bytes. It never waits.
func (o *Outlet) Put(size int, write func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes >= maxBytes {
		o.dropped++
		return
	}
	o.bytes += size + overhead
	o.waiting = append(o.waiting, message{size + overhead, write})
	if len(o.waiting) == 1 {
		go o.drain(write)
	}
}

func (o *Outlet) drain(write func()) {
	for ; write != nil; write = o.next() {
		write()
	}
}

// next ends the first message, and gives the one after it, or nil.
func (o *Outlet) next() func() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.bytes -= o.waiting[0].size
	o.waiting[0] = message{}
	o.waiting = o.waiting[1:]
	close(o.written)
	o.written = make(chan struct{})
	if dropped := o.dropped; dropped > 0 && o.bytes < maxBytes/2 {
		o.dropped = 0
		o.waiting = append(o.waiting, message{write: func() { o.log.Warn("messages were dropped, since they could not be written", "count", dropped) }})
	}
	if len(o.waiting) == 0 {
		return nil
	}
	return o.waiting[0].write
}

// Flush waits until all messages are written, or one of them hangs.
func (o *Outlet) Flush() { o.flush(nil) }

// FlushBriefly is Flush for a queue that others keep filling. It waits as long in all as Flush does for one message.
func (o *Outlet) FlushBriefly() { o.flush(time.After(patience)) }

func (o *Outlet) flush(end <-chan time.Time) {
	for {
		o.mu.Lock()
		left, written := len(o.waiting), o.written
		o.mu.Unlock()
		if left == 0 {
			return
		}
		select {
		case <-written:
		case <-end:
			return
		case <-time.After(patience):
			return
		}
	}
}

type handler struct {
	outlet *Outlet
	slog.Handler
}

// Handle turns values that may change meanwhile into text.
func (h handler) Handle(ctx context.Context, r slog.Record) error {
	kept := slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
	size := len(r.Message)
	r.Attrs(func(a slog.Attr) bool {
		a.Value = a.Value.Resolve()
		if _, isError := a.Value.Any().(error); a.Value.Kind() == slog.KindAny && !isError {
			a.Value = slog.StringValue(fmt.Sprintf("%+v", a.Value.Any()))
		}
		size += len(a.Value.String())
		kept.AddAttrs(a)
		return true
	})
	h.outlet.Put(size, func() { _ = h.Handler.Handle(ctx, kept) }) // a Logger ignores that error too
	return nil
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.outlet, h.Handler.WithAttrs(attrs)}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.outlet, h.Handler.WithGroup(name)}
}
