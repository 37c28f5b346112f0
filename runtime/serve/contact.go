package serve

import (
	"context"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// A host that has been paused or cut off may have missed the end of a password. So it judges a login by its own
// file only while it has never lost touch with most of a group. It compares again once its links are back, or for a login.
// If that fails, a design that serves without a majority, and the metrics, go on with the password that the host knows.
// They refuse the one before it, which a rotation was about to end.

const (
	// touchLapse is how long a host may be out of touch. A rotation waits longer for a silent machine.
	touchLapse = 2 * time.Second
	// briefWait is how long a login waits for a comparison that will probably fail. The host's loop waits with it.
	briefWait = 50 * time.Millisecond
	// longWait is for one that will probably succeed. A loop that waited for touchLapse would lose its links.
	longWait = touchLapse / 2
)

// contact says whether a host's passwords are current. Any goroutine may use it.
type contact struct {
	comparison *comparison
	// isLone says that the host has no peers, and goes by most of the others that it compares with.
	isLone bool
	// isConsulted says that logins go by it.
	isConsulted bool

	mu       sync.Mutex
	until    time.Time     // the passwords are current
	isLinked bool          // with most of a group, at the last sample
	round    chan struct{} // is closed when the running comparison ends, and nil without one
	waitEnds time.Time     // for that
}

// newContact has the host's logins consult it. needsMost says that the design serves only with a majority,
// so that refusing a login without one costs nothing.
func newContact(p *comparison, needsMost bool) *contact {
	t := &contact{comparison: p}
	review := deploy.Review{Any: func() bool { return t.review() || !needsMost }, Last: t.review}
	if len(p.machine.Peers(p.host)) == 0 {
		review.Last = (&contact{comparison: p, isLone: true, isLinked: true}).review
	}
	if t.isConsulted = p.machine.Password != "" && len(p.others) > 0; t.isConsulted {
		p.machine.ReviewPasswordsWith(review)
	}
	return t
}

// coversGroup reports whether some hosts, with this one, are most of one of its groups.
func (t *contact) coversGroup(c *deploy.Cluster, counts func(host int) bool) bool {
	if t.isLone {
		others := t.comparison.othersIn(c)
		return 2*len(slices.DeleteFunc(slices.Clone(others), counts)) <= len(others)
	}
	nodes := c.NodesOn(t.comparison.host)
	return len(nodes) == 0 || slices.ContainsFunc(nodes, func(n deploy.Node) bool { return t.comparison.areMost(c, n.Group, counts) })
}

// sample prolongs a touch that has not lapsed, and renews one that has. Links outlast a fault of the name servers, and
// so logins must not be the first to need those.
func (t *contact) sample(c *deploy.Cluster, isWell func(peer int) bool) {
	isLinked := t.coversGroup(c, isWell)
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if isLinked && !t.isLinked && t.round != nil {
		t.round = nil // it may be waiting for packets that were lost
	}
	if t.isLinked = isLinked; isLinked && now.Before(t.until) {
		t.until = now.Add(touchLapse)
	} else if isLinked && t.isConsulted && !now.Before(t.waitEnds) {
		t.begin(now)
	}
}

// review brings the passwords up to date if it can, and reports whether they are.
func (t *contact) review() bool {
	round, waitEnds := t.join()
	if round == nil {
		return true
	}
	select {
	case <-round:
	case <-time.After(time.Until(waitEnds)):
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Now().Before(t.until)
}

// join gives the running comparison, which it may begin, or nil if none is needed.
func (t *contact) join() (round chan struct{}, waitEnds time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Before(t.until) {
		return nil, now
	}
	t.begin(now)
	return t.round, t.waitEnds
}

// begin starts a comparison, unless one runs. It needs the lock.
func (t *contact) begin(now time.Time) {
	if t.round != nil {
		return
	}
	t.round, t.waitEnds = make(chan struct{}), now.Add(briefWait)
	if t.isLinked {
		t.waitEnds = now.Add(longWait)
	}
	go t.compare(t.round)
}

// compare is one round. It ends when enough hosts have been heard, or all have had their time.
func (t *contact) compare(round chan struct{}) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c := t.comparison.machine.Current()
	others := t.comparison.othersIn(c)
	asked := map[int]time.Time{} // of the hosts that have answered
	// A pause in the middle of the round leaves the touch lapsed. The lookup of a name comes before the question.
	isHeard := func(host int) bool { return time.Since(asked[host]) < admin.AskTimeout+touchLapse }
	admin.Each(others, func(other int) error {
		connected := time.Now()
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected = time.Now() }}
		if err := t.comparison.compareWith(httptrace.WithClientTrace(ctx, trace), other); err != nil {
			return err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if asked[other] = connected; t.coversGroup(c, isHeard) {
			cancel()
		}
		return nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	isCovered := t.coversGroup(c, isHeard)
	if isCovered {
		t.until = time.Now().Add(touchLapse)
	}
	if t.isLone { // it has no links to sample
		t.isLinked = isCovered
	}
	if close(round); t.round == round {
		t.round = nil
	}
}
