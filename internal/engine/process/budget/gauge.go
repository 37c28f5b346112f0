package budget

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/tune"
	"instep/runtime/node"
)

// The levels begin at these percentages of the budget, and end a little lower. The last quarter
// is for garbage, for what is already on its way, and for recovery.
const (
	tightFrom, tightUntil = 60, 55
	fullFrom, fullUntil   = 75, 73
	spentFrom, spentUntil = 87, 85
)

const (
	// The limits are read again after rereadEvery, or after rereadPerHost for each host on the machine if that is longer.
	rereadEvery   = time.Second
	rereadPerHost = 100 * time.Millisecond
	// Only a collection shows that memory has been freed, and a host that refuses work causes
	// few. So a gauge under pressure forces them, but for at most one part in forcedShare of the time.
	collectWhenFull  = 200 * time.Millisecond
	collectWhenTight = 5 * time.Second
	forcedShare      = 20
)

// Reading is what a gauge shows. Used and Budget are in bytes.
type Reading struct {
	Used, Budget int64
	Pressure     node.Pressure
}

// Gauge follows the memory that a process needs, against its budget.
type Gauge struct {
	// OnBudget and OnPressure are called when those change, on the goroutine that measures. Set them before Start.
	OnBudget   func(bytes int64)
	OnPressure func(Reading)

	limits  *Limits
	reading atomic.Pointer[Reading]
}

// NewGauge makes a gauge that has measured nothing yet.
func NewGauge(limits *Limits) *Gauge {
	g := &Gauge{limits: limits, OnBudget: func(int64) {}, OnPressure: func(Reading) {}}
	g.reading.Store(new(Reading))
	return g
}

// Reading is the last measurement. Any goroutine may ask.
func (g *Gauge) Reading() Reading { return *g.reading.Load() }

// Start measures once, and then after each collection until stop is called.
func (g *Gauge) Start() (stop func()) {
	g.measure(g.limits.Budget())
	ctx, stop := context.WithCancel(context.Background())
	go g.follow(ctx)
	return stop
}

func (g *Gauge) follow(ctx context.Context) {
	collected := tune.Collections(ctx)
	reread := time.NewTicker(max(rereadEvery, rereadPerHost*time.Duration(len(g.limits.nodes))))
	defer reread.Stop()
	var force <-chan time.Time
	var took time.Duration // the last forced collection
	for {
		before := g.Reading()
		budget := before.Budget
		select {
		case <-ctx.Done():
			return
		case <-reread.C:
			budget = g.limits.Budget()
		case <-collected:
			force = nil
		case <-force:
			began := time.Now()
			runtime.GC()
			took = time.Since(began)
			force = nil
		}
		g.measure(budget)
		if now := g.Reading().Pressure; now == node.MemoryAmple {
			force = nil
		} else if force == nil || now != before.Pressure {
			force = time.After(max(collectAfter(now), forcedShare*took))
		}
	}
}

func collectAfter(p node.Pressure) time.Duration {
	if p >= node.MemoryFull {
		return collectWhenFull
	}
	return collectWhenTight
}

func (g *Gauge) measure(budget int64) {
	before := g.Reading()
	now := Reading{Used: tune.Needed(), Budget: budget}
	now.Pressure = pressure(100*now.Used/budget, before.Pressure)
	g.reading.Store(&now)
	if now.Budget != before.Budget {
		g.OnBudget(budget)
	}
	if now.Pressure != before.Pressure {
		g.OnPressure(now)
	}
}

// pressure is the level at which a percentage of the budget is used, given the level before.
func pressure(percent int64, before node.Pressure) node.Pressure {
	switch {
	case percent >= spentFrom, percent >= spentUntil && before == node.MemorySpent:
		return node.MemorySpent
	case percent >= fullFrom, percent >= fullUntil && before >= node.MemoryFull:
		return node.MemoryFull
	case percent >= tightFrom, percent >= tightUntil && before != node.MemoryAmple:
		return node.MemoryTight
	}
	return node.MemoryAmple
}
