package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"instep/internal/engine/process/deploy"
)

// A command may die between its vote and its announcement. The next one makes that change first, since a host may have it.
// But a vote to give up a dead host's data must not be carried out once that host is back.
// See journal/bugs/an-abandoned-repair-later-removes-a-healthy-machine.md.

// survey is what a proposer has heard at the start of a try.
type survey struct {
	hosts  []int // that have answered
	held   []deploy.Roster
	failed map[int]error
	// isPartial says that they know of hosts which were not asked.
	isPartial bool
}

// revived gives those of some hosts that have answered.
func (s survey) revived(hosts []int) []int {
	return slices.DeleteFunc(slices.Clone(hosts), func(h int) bool { return !slices.Contains(s.hosts, h) })
}

// withdraw overrules the last proposal, under a ballot that has been promised. Every machine must first take a
// later revision. That shows that none has the proposal, and makes each refuse an announcement that is still on its way.
func (p *proposer) withdraw(ctx context.Context, s survey, voters []int, ballot deploy.Ballot, revived []int) error {
	if s.isPartial {
		return deploy.ErrOvertaken
	} else if err := p.unconfirmed(s.failed); err != nil {
		return &Unfinished{fmt.Sprintf("Nothing was moved. An interrupted repair has voted to give up the data on %s, which is back, and only all machines can withdraw that: %v.\n"+
			"    hint: start the silent ones, or use \"instep replace\" for those that are gone", strings.Join(p.machinesOf(revived), ", "), err)}
	}
	failed, err := p.publish(ctx, p.HostIDs(), s.held, func(c *deploy.Cluster) error {
		c.Revision++
		return nil
	})
	if err == nil {
		err = p.unconfirmed(failed)
	}
	if err != nil {
		return err
	}
	return p.proposeNothing(ctx, voters, ballot)
}

func (p *proposer) proposeNothing(ctx context.Context, voters []int, ballot deploy.Ballot) error {
	ballot.Basis, ballot.Proposal = p.Roster(), new(p.Roster())
	_, err := p.poll(ctx, voters, ballot)
	return err
}

// withdrawOwnVote is for a machine, whose folder this is, that has voted to give up a host which may be back.
func (f *Folder) withdrawOwnVote(ctx context.Context) error {
	p := &proposer{Folder: f}
	s, err := p.look(ctx)
	if err != nil || len(f.VotedOut()) == 0 {
		return err
	} else if len(s.revived(f.VotedOut())) == 0 {
		return errors.New("a repair has been voted for, and not begun")
	}
	voters, ballot := p.voters(s), p.nextBallot()
	last, err := p.poll(ctx, voters, ballot)
	if errors.Is(err, deploy.ErrOvertaken) {
		ballot = p.nextBallot()
		last, err = p.poll(ctx, voters, ballot)
	}
	switch revived := s.revived(p.GivenUpBy(last)); {
	case err != nil:
		return err
	case len(revived) > 0:
		return p.withdraw(ctx, s, voters, ballot, revived)
	case p.lacks(last):
		return deploy.ErrOvertaken
	}
	return p.proposeNothing(ctx, voters, ballot)
}
