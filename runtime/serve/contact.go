package serve

import (
	"context"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// A host that has been paused or cut off may have missed the end of a password. So it judges a login by its own
// file only while it has never lost touch with most of a group. Otherwise the login makes it compare again.
// If that fails, a design that serves without a majority, and the metrics, go on with the password that the host knows.
// They refuse the one before it, which a rotation was about to end.

const (
	// touchLapse is how long a host may be out of touch. A rotation waits longer for a silent machine.
	touchLapse = 2 * time.Second
	// briefWait is how long a login waits for a comparison that will probably fail. The host's loop waits with it.
	briefWait = 50 * time.Millisecond
)

// contact says whether a host's passwords are current. Any goroutine may use it.
type contact struct {
	comparison *comparison
	// isLone says that the host has no peers, and goes by most of the others that it compares with.
	isLone bool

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
	if p.machine.Password != "" && len(p.others) > 0 {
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

// sample prolongs a touch that has not lapsed.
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
	} else if t.round == nil {
		t.round, t.waitEnds = make(chan struct{}), now.Add(briefWait)
		if t.isLinked {
			t.waitEnds = now.Add(admin.AskTimeout)
		}
		go t.compare(t.round)
	}
	return t.round, t.waitEnds
}

// compare is one round. It ends when enough hosts have been heard, or all have had their time.
func (t *contact) compare(round chan struct{}) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	began, c := time.Now(), t.comparison.machine.Current()
	others := t.comparison.othersIn(c)
	heard := map[int]bool{}
	admin.Each(others, func(other int) error {
		if err := t.comparison.compareWith(ctx, other); err != nil {
			return err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if heard[other] = true; t.coversGroup(c, func(host int) bool { return heard[host] }) {
			cancel()
		}
		return nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	// A pause in the middle of the round leaves the touch lapsed.
	isCovered := t.coversGroup(c, func(host int) bool { return heard[host] })
	if isCovered && time.Since(began) < admin.AskTimeout+touchLapse {
		t.until = time.Now().Add(touchLapse)
	}
	if t.isLone { // it has no links to sample
		t.isLinked = isCovered
	}
	if close(round); t.round == round {
		t.round = nil
	}
}
