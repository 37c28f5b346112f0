package load

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"
)

// throughOutage runs a load in which the fake's first group has a fault, and mends that once it has lasted for long enough to be explained.
// It gives the report, and the number of connections that the fake accepted from a timeout into the fault until its end.
func throughOutage(t *testing.T, fault, mend func(*fake)) (r *Report, dials int, lasted time.Duration) {
	f := newFake(t)
	g := preloaded(t, f, 0, 1)
	g.Threads = 1
	s := testShape
	s.Connections = 100
	s.Duration = time.Hour
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	f.change(func() { fault(f) })
	reports := make(chan *Report)
	go func() { reports <- must(g.Run(ctx, s)) }()

	await := func(done func() bool) {
		for over := false; !over; time.Sleep(time.Millisecond) {
			f.change(func() { over = done() })
		}
	}
	await(func() bool { return f.refusals > s.Connections*s.Pipeline })
	time.Sleep(2 * testTimeout)
	began := time.Now()
	f.change(func() { dials = f.dials })
	time.Sleep(explainedOutage)
	f.change(func() {
		dials = f.dials - dials
		mend(f)
	})
	lasted = time.Since(began)
	stop()
	return <-reports, dials, lasted
}

// A closed connection keeps its port for a minute. A load that makes thousands a second has none left when the group serves again.
func TestALongOutageIsExplainedAndUsesFewPorts(t *testing.T) {
	for name, c := range map[string]struct {
		fault, mend func(*fake)
		setback     string
	}{
		"no leader": {func(f *fake) { f.leaderless = true }, func(f *fake) { f.leaderless = false }, "MOVED to 127.0.0.1:"},
		"full":      {func(f *fake) { f.full = true }, func(f *fake) { f.full = false }, "OOM "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, dials, lasted := throughOutage(t, c.fault, c.mend)
			r.Outages = slices.DeleteFunc(r.Outages, func(o Outage) bool { return o.Group != 0 || o.Of != "writes" })
			if r.Wrong > 0 || !strings.Contains(r.String(), c.setback) {
				t.Error(r)
			}
			// The lane may also replace all its connections, if a busy machine makes them time out.
			if most := int(lasted/redialPause) + int(1+lasted/testTimeout)*r.Connections; dials > most {
				t.Errorf("%d connections were made in %v", dials, lasted)
			}
		})
	}
}
