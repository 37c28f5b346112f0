package hints

import "sync/atomic"

// Referrals is what a host's gateways and its advisor tell each other about clients that are sent elsewhere. Any thread may use it.
type Referrals struct {
	groups                   []referralState
	visits, arrivals, misses atomic.Int64
}

type referralState struct {
	count   atomic.Int64
	doubted atomic.Bool
}

// Refer counts a request that is redirected to a group's leader.
func (r *Referrals) Refer(group int) {
	r.groups[group].count.Add(1)
	r.Visit()
}

// Count is how many requests have been redirected to a group's leader.
func (r *Referrals) Count(group int) int64 { return r.groups[group].count.Load() }

// Arrive counts a batch of clients' requests that a node of this host is given.
func (r *Referrals) Arrive() { r.arrivals.Add(1) }

// Arrivals is how many such batches there have been.
func (r *Referrals) Arrivals() int64 { return r.arrivals.Load() }

// Visit counts any other sign that clients reach this host.
func (r *Referrals) Visit() { r.visits.Add(1) }

// Visits is how many such signs there have been.
func (r *Referrals) Visits() int64 { return r.visits.Load() }

// Miss counts a tick in which a client that a node was serving has not answered a probe.
func (r *Referrals) Miss() { r.misses.Add(1) }

// Misses is how many such ticks there have been.
func (r *Referrals) Misses() int64 { return r.misses.Load() }

// SetDoubted says whether clients seem not to reach a group's leader, so that the lead is about to move.
func (r *Referrals) SetDoubted(group int, doubted bool) { r.groups[group].doubted.Store(doubted) }

// Doubted is what SetDoubted last said.
func (r *Referrals) Doubted(group int) bool { return r.groups[group].doubted.Load() }
