package load

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// MinOutage is the shortest gap that is listed as an Outage.
	MinOutage = 200 * time.Millisecond
	// minDetailedOutage takes its place in a detailed report.
	minDetailedOutage = 15 * time.Millisecond
	// explainedOutage is the shortest that lists its setbacks.
	explainedOutage = time.Second

	maxOutages  = 10000 // of one lane
	maxSetbacks = 64    // of one outage
)

// Outage is a gap of at least MinOutage, as one thread's reads or writes saw it.
type Outage struct {
	Group int       `json:"group"`
	Of    string    `json:"of,omitempty"` // "reads" or "writes"
	From  time.Time `json:"from"`
	Ms    float64   `json:"ms"`
	// Setbacks says, for a gap of a second or more, what came in place of answers.
	Setbacks []Setback `json:"setbacks,omitempty"`
}

// Setback is one way in which one node failed to serve, and how often it did.
type Setback struct {
	Addr string `json:"addr"`
	// What is the node's error reply, or what became of the connection.
	What  string `json:"what"`
	Count int    `json:"count"`
	// FirstMs and LastMs count from when the requests began to wait.
	FirstMs float64 `json:"first_ms"`
	LastMs  float64 `json:"last_ms"`
}

func (o Outage) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s of group %d waited for %.1f s, from %s", o.Of, o.Group, o.Ms/1000, o.From.Format(time.TimeOnly))
	for _, s := range o.Setbacks {
		fmt.Fprintf(&b, "\n    %.1f to %.1f s, %d times, %s: %q", s.FirstMs/1000, s.LastMs/1000, s.Count, s.Addr, s.What)
	}
	return b.String()
}

// explainLongest describes the longest outage, if it has setbacks.
func explainLongest(outages []Outage) string {
	if len(outages) == 0 {
		return ""
	}
	longest := slices.MaxFunc(outages, func(a, b Outage) int { return cmp.Compare(a.Ms, b.Ms) })
	if len(longest.Setbacks) == 0 {
		return ""
	}
	return "\n  " + longest.String()
}

// setBack notes a setback for each kind of request that waits.
func (l *lane) setBack(addr, what string) {
	for kind, since := range l.waiting {
		if since == 0 {
			continue
		}
		at := millis(max(l.clock-since, 0))
		noted := l.setbacks[kind]
		if i := slices.IndexFunc(noted, func(s Setback) bool { return s.Addr == addr && s.What == what }); i >= 0 {
			noted[i].Count++
			noted[i].LastMs = at
		} else if len(noted) < maxSetbacks {
			l.setbacks[kind] = append(noted, Setback{Addr: addr, What: what, Count: 1, FirstMs: at, LastMs: at})
		}
	}
}

// waited notes that requests of one kind went unserved until now.
func (l *lane) waited(kind opKind, now time.Duration) {
	since := max(l.waiting[kind], l.from)
	l.gap = max(l.gap, now-since)
	least := MinOutage
	if l.Detail {
		least = minDetailedOutage
	}
	if now-since >= least && len(l.outages) < maxOutages {
		outage := Outage{Group: l.index, Of: kindNames[kind], From: l.epoch.Add(since), Ms: millis(now - since)}
		if now-since >= explainedOutage {
			outage.Setbacks = l.setbacks[kind]
		}
		l.outages = append(l.outages, outage)
	}
	l.setbacks[kind] = nil
}
