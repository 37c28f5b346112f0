package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
)

// mostRivals is how often a change of the placement is made anew because another has come between.
const mostRivals = 200

// revise changes the placement in the folder and on one host, from which it spreads. Most machines with nodes must first
// have voted for that change, and for no rival. So commands that run at once take turns, and change may be called again.
func (f *Folder) revise(ctx context.Context, change func(*deploy.Cluster) (*deploy.Cluster, error)) error {
	p := &proposer{Folder: f, change: change}
	return outlastRestarts(ctx, func() (err error) {
		for try := range mostRivals {
			if err = p.try(ctx); !isRivalry(err) {
				return err
			} else if err := machine.Sleep(ctx, rand.N(turnPause<<min(try, 3))); err != nil {
				return err
			}
		}
		return err
	})
}

func isRivalry(err error) bool {
	refused, isRefusal := errors.AsType[*admin.Refusal](err)
	return isRefusal && refused.Status == http.StatusConflict || errors.Is(err, errOtherContent) || errors.Is(err, deploy.ErrOvertaken)
}

// proposer is one call of revise.
type proposer struct {
	*Folder
	change  func(*deploy.Cluster) (*deploy.Cluster, error)
	own     *deploy.Cluster // its last proposal, which a rival may carry through
	highest int64           // of the ballots that it knows
}

// look asks all hosts, and makes the folder build on their rosters.
func (p *proposer) look(ctx context.Context) (s survey, _ error) {
	s.held, s.failed = p.survey(ctx, p.HostIDs())
	s.hosts = slices.DeleteFunc(p.HostIDs(), func(h int) bool { return s.failed[h] != nil })
	known := len(p.Hosts)
	err := p.buildOn(s.held, nil)
	s.isPartial = len(p.Hosts) > known
	return s, err
}

func (p *proposer) voters(s survey) []int { return p.OnePerMachine(p.ofActiveMachines(s.hosts)) }

// lacks reports whether a vote is for a change that the folder does not have.
func (p *proposer) lacks(v deploy.Vote) bool {
	return v.Proposal != nil && (v.Proposal.Revision > p.Revision || len(v.Proposal.Hosts) > len(p.Hosts))
}

func (p *proposer) try(ctx context.Context) error {
	known := *p.Cluster
	s, err := p.look(ctx)
	if err != nil || p.own != nil && p.HasPlacementOf(p.own) {
		return err
	}
	voters := p.voters(s)
	if isShort := !p.areMost(voters); isShort && !p.HasPlacementOf(&known) { // there may be others to ask
		return deploy.ErrOvertaken
	} else if isShort {
		return fmt.Errorf("%w: only %d of the %d machines with nodes answer: %v",
			ErrUnconfirmed, len(voters), len(p.machinesOf(p.ofActiveMachines(p.HostIDs()))), firstError(s.failed))
	}
	next, err := p.change(p.Cluster)
	if err != nil || !p.LacksMovesOf(next.Roster()) {
		return err
	} else if len(next.ShareRows) == 0 {
		next.ShareRows = verdict.Rows(verdict.Shares(p.Cluster))
	}
	chosen, err := p.choose(ctx, s, next)
	if err != nil {
		return err
	} else if err := p.announce(ctx, s.hosts, s.held, chosen); err != nil || chosen == next {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnconfirmed, deploy.ErrOvertaken)
}

// ofActiveMachines gives those of some hosts whose machines have nodes.
func (f *Folder) ofActiveMachines(hosts []int) []int {
	return slices.DeleteFunc(slices.Clone(hosts), func(h int) bool { return len(f.NodesOf(f.Hosts[h].Machine)) == 0 })
}

// areMost reports whether some hosts speak for most of the machines that have nodes.
func (f *Folder) areMost(hosts []int) bool {
	return 2*len(f.machinesOf(f.ofActiveMachines(hosts))) > len(f.machinesOf(f.ofActiveMachines(f.HostIDs())))
}

// ballotGap is the least distance of two ballots. Their numbers are also those of rotations, and a try without a majority adds one.
const ballotGap = 1_000_000

// nextBallot gives one that is above all that the proposer knows. The clock only saves a round.
func (p *proposer) nextBallot() deploy.Ballot {
	known := max(p.highest, int64(p.Rotation), time.Now().UnixMicro())
	return deploy.Ballot{Number: (known/ballotGap + 1) * ballotGap, Basis: p.Roster()}
}

// choose gives the cluster that most machines have accepted. That is next, unless they may have accepted another change that the folder lacks.
func (p *proposer) choose(ctx context.Context, s survey, next *deploy.Cluster) (*deploy.Cluster, error) {
	voters, ballot := p.voters(s), p.nextBallot()
	if next.Rotation > p.Rotation { // it has a new certificate
		next.Rotation = int(ballot.Number)
	}
	last, err := p.poll(ctx, voters, ballot)
	if err != nil {
		return nil, err
	}
	chosen := next
	if revived := s.revived(p.GivenUpBy(last)); len(revived) > 0 {
		return nil, cmp.Or(p.withdraw(ctx, s, voters, ballot, revived), deploy.ErrOvertaken)
	} else if p.lacks(last) {
		if chosen, err = p.Including(*last.Proposal); err != nil {
			return nil, err
		}
	} else {
		p.own = next
	}
	ballot.Proposal = new(chosen.Roster())
	_, err = p.poll(ctx, voters, ballot)
	return chosen, err
}

// poll requires that most machines grant a ballot, and gives that vote of theirs which has the latest proposal.
func (p *proposer) poll(ctx context.Context, voters []int, ballot deploy.Ballot) (last deploy.Vote, _ error) {
	votes := make([]deploy.Vote, len(p.Hosts))
	failed := admin.Each(voters, func(host int) (err error) {
		if votes[host], err = p.admin.Vote(ctx, host, ballot); err == nil && !votes[host].IsGranted {
			return deploy.ErrOvertaken
		}
		return err
	})
	reason := firstError(failed)
	for _, host := range voters {
		p.highest = max(p.highest, votes[host].Promised)
		if isRivalry(failed[host]) {
			reason = failed[host]
		} else if failed[host] == nil && votes[host].Accepted > last.Accepted {
			last = votes[host]
		}
	}
	if !p.areMost(slices.DeleteFunc(slices.Clone(voters), func(h int) bool { return failed[h] != nil })) {
		return last, fmt.Errorf("%w: %w", ErrUnconfirmed, reason)
	}
	return last, nil
}

// announce gives a chosen cluster to the first of some hosts that answers, and then to the folder. held has their rosters.
func (p *proposer) announce(ctx context.Context, hosts []int, held []deploy.Roster, chosen *deploy.Cluster) (err error) {
	for i, host := range hosts {
		theirs, noTheirs := p.Digest(held[i])
		ours, noOurs := p.Digest(p.Roster())
		if err := errors.Join(noTheirs, noOurs); err != nil {
			return err
		}
		if err = firstError(p.tell(ctx, []int{host}, chosen, theirs, ours)); err == nil {
			return p.adopt(chosen.Roster())
		} else if isRivalry(err) {
			break
		}
	}
	return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
}

func (f *Folder) adopt(r deploy.Roster) error {
	if _, err := f.Adopt(r); err != nil {
		return err
	}
	return f.reload()
}

// spread gives all hosts the folder's roster. One that does not answer gets it from its supervisor.
func (f *Folder) spread(ctx context.Context) { f.tell(ctx, f.HostIDs(), f.Cluster) }

// requireMobile refuses a cluster in which no machine can join and no node move, and otherwise says what its design allows.
func (f *Folder) requireMobile(ctx context.Context) (admin.Mobility, error) {
	return f.askMobility(ctx, admin.AnyMove)
}

func (f *Folder) askMobility(ctx context.Context, scope admin.Scope) (admin.Mobility, error) {
	hosts := f.HostIDs()
	if f.Local() {
		return admin.Mobility{}, errors.New("this cluster is on one machine; one that \"instep plan\" makes can take others")
	} else if slices.ContainsFunc(hosts, func(h int) bool { return f.Hosts[h].Embedded }) {
		return admin.Mobility{}, errors.New("no node can move in a cluster with embedded hosts")
	} else if i := slices.IndexFunc(hosts, f.Forgetful); i >= 0 {
		return admin.Mobility{}, fmt.Errorf("no node can move, since a move is a restart, and host %d keeps nothing on disk", hosts[i])
	}
	var answer atomic.Pointer[admin.Mobility]
	failed := admin.Each(hosts, func(host int) error {
		m, err := f.admin.Mobility(ctx, host, scope)
		if err == nil && !answer.CompareAndSwap(nil, &m) && m.IsUpgrading {
			answer.Store(&m)
		}
		return err
	})
	for _, host := range slices.Sorted(maps.Keys(failed)) {
		// One that turns down a secret which others take is as good as silent.
		if refused, isRefusal := errors.AsType[*admin.Refusal](failed[host]); isRefusal && (refused.Status != http.StatusUnauthorized || answer.Load() == nil) {
			return admin.Mobility{}, fmt.Errorf("nothing was changed: %w", refused)
		}
	}
	if answer.Load() == nil {
		return admin.Mobility{}, fmt.Errorf("%w: none answers, so nothing was changed: %w", ErrUnconfirmed, firstError(failed))
	}
	return *answer.Load(), nil
}
