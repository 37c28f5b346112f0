package check

import (
	"context"
	"fmt"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"instep/internal/checker/explore"
)

// Limits end a check as incomplete.
type Limits struct {
	Time time.Duration // 0 means none
	// Memory is in bytes. 0 means three quarters of the machine's or the container's.
	Memory int64
}

// Apply gives a context that ends at a limit, with the limit as its cause.
func (l Limits) Apply(parent context.Context) (context.Context, func()) {
	l.Memory = l.memory()
	before := debug.SetMemoryLimit(l.Memory)
	ctx, stop := l.watch(parent)
	return ctx, func() {
		stop()
		debug.SetMemoryLimit(before)
	}
}

// Shared gives a context for a search that runs beside others. It ends at half the memory limit, and the search can then be repeated alone.
func (l Limits) Shared(parent context.Context) (context.Context, func()) {
	return Limits{Memory: l.memory() / 2}.watch(parent)
}

func (l Limits) memory() int64 {
	if l.Memory != 0 {
		return l.Memory
	}
	total, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		total = 8 << 30
	}
	return int64(total / 4 * 3)
}

func (l Limits) watch(parent context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	var timeout <-chan time.Time
	if l.Time > 0 {
		timeout = time.After(l.Time)
	}
	go func() {
		// The collector keeps garbage under the limit, and needs some room to do so.
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for tick := time.Tick(20 * time.Millisecond); ; {
			select {
			case <-tick:
				metrics.Read(live)
				if live[0].Value.Uint64() > uint64(l.Memory)/100*85 {
					cancel(fmt.Errorf("the memory limit of %d MiB was reached", l.Memory>>20))
				}
			case <-timeout:
				cancel(fmt.Errorf("the time limit of %v was reached", l.Time))
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// grace is how long a check may take to notice that it must end.
const grace = 3 * time.Second

// abandonable leaves check behind if one evaluation keeps it from ending with ctx.
func abandonable(ctx context.Context, check func() (*explore.Result, error)) (*explore.Result, error) {
	var r *explore.Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		r, err = check()
	}()
	select {
	case <-done:
		return r, err
	case <-ctx.Done():
	}
	select {
	case <-done:
		return r, err
	case <-time.After(grace):
		return &explore.Result{Verdict: explore.Incomplete, Reason: context.Cause(ctx).Error() + " in the middle of one evaluation"}, nil
	}
}
