package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Client is an application's own way to the store, such as a stock library. Many goroutines call it at once.
type Client interface {
	// Get gives nil for an absent key.
	Get(ctx context.Context, key string) ([]byte, error)
	Set(ctx context.Context, key, value string) error
}

// RunThrough is Run with the requests made through clients, in place of the generator's own connections. Each client has
// s.Pipeline callers, which wait for their answers. They are checked in the same way. An error is counted, and not retried.
func (g *Generator) RunThrough(ctx context.Context, clients []Client, s Shape) (*Report, error) {
	if len(clients) == 0 || s.Pipeline < 1 || s.Duration <= 0 {
		return nil, errors.New("the number of clients, their callers and the duration must be positive")
	}
	r := &libraryRun{Generator: g, shape: s, keys: g.sampler(), writing: make([]atomic.Int64, len(clients)*s.Pipeline)}
	r.began = g.now()
	r.advanceSettled()
	tallies := make([]tally, len(clients))
	var callers sync.WaitGroup
	for i := range r.writing {
		callers.Go(func() { r.call(ctx, i, clients[i%len(clients)], &tallies[i%len(clients)]) })
	}
	for ctx.Err() == nil && g.now() < r.end() {
		time.Sleep(5 * time.Millisecond)
		r.advanceSettled()
	}
	callers.Wait()
	report := &Report{Seed: s.Seed, Seconds: s.Duration.Seconds(), Connections: len(clients), Offered: s.Rate}
	for i := range tallies {
		report.add(&tallies[i].Counts)
		report.Read.Histogram.Merge(&tallies[i].reads)
		report.Write.Histogram.Merge(&tallies[i].writes)
	}
	report.Summarize()
	return report, nil
}

// libraryRun is one RunThrough.
type libraryRun struct {
	*Generator
	shape Shape
	keys  sampler
	began time.Duration
	// writing has, for each caller that has a write under way, a time that is no later than its stamp. For the others it has 0.
	writing []atomic.Int64
	// settled is a time before which every write has been answered.
	settled atomic.Int64
}

// tally is what the callers of one client saw.
type tally struct {
	sync.Mutex
	Counts
	reads, writes Histogram
}

func (r *libraryRun) end() time.Duration { return r.began + r.shape.Warm + r.shape.Duration }

// advanceSettled brings settled up to date. A write that it misses takes its stamp after the time at which it began to look.
func (r *libraryRun) advanceSettled() {
	settled := int64(r.now())
	for i := range r.writing {
		if since := r.writing[i].Load(); since > 0 {
			settled = min(settled, since)
		}
	}
	r.settled.Store(settled)
}

// call is the life of one caller. In an open loop its requests are due at random, and latency counts from then.
func (r *libraryRun) call(ctx context.Context, caller int, client Client, t *tally) {
	dice := rand.New(rand.NewPCG(r.shape.Seed, uint64(caller)))
	for due, now := r.began, r.began; ctx.Err() == nil; {
		if r.shape.Rate == 0 {
			due = now
		} else {
			due += time.Duration(math.Min(dice.ExpFloat64()*float64(len(r.writing))/r.shape.Rate, 1e6) * float64(time.Second))
			time.Sleep(min(due, r.end()) - now)
		}
		if max(due, now) >= r.end() {
			return
		}
		key := r.keys.draw(dice)
		isWrite := dice.Float64() < r.shape.Writes
		wrong, failed := r.request(ctx, caller, client, key, isWrite)
		now = r.now()
		t.note(now-due, isWrite, now >= r.began+r.shape.Warm && now < r.end(), wrong, failed)
	}
}

func (r *libraryRun) request(ctx context.Context, caller int, client Client, key uint32, isWrite bool) (wrong, failed error) {
	name := string(r.checker.appendKey(make([]byte, 0, keySize), key))
	if !isWrite {
		floor := r.checker.floor(key)
		value, err := client.Get(ctx, name)
		if err != nil {
			return nil, err
		}
		return r.checker.judge(key, floor, value, r.Shared), nil
	}
	settled := time.Duration(r.settled.Load())
	r.writing[caller].Store(int64(r.now()))
	defer r.writing[caller].Store(0)
	w := write{key, r.now()}
	if err := client.Set(ctx, name, string(r.checker.appendValue(nil, w, r.ValueSize))); err != nil {
		r.checker.doubt(w)
		return nil, err
	}
	r.checker.acknowledged(key, settled)
	return nil, nil
}

func (t *tally) note(latency time.Duration, isWrite, counts bool, wrong, failed error) {
	t.Lock()
	defer t.Unlock()
	switch {
	case wrong != nil:
		t.Wrong++
		t.example(wrong.Error())
	case failed != nil:
		t.Errors++
		t.example(failed.Error())
	case counts && isWrite:
		t.Ops++
		t.writes.Add(latency)
	case counts:
		t.Ops++
		t.reads.Add(latency)
	}
}
