package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"instep/internal/engine/process/placement"
)

// Two joins or moves that know nothing of each other cannot be merged, and a host acts on a roster at once. So the machines
// with nodes choose the next placement by Paxos before any host is given it. This file is a machine's part in that.
// See journal/bugs/one-cut-link-makes-two-rival-repairs.md.

// Ballot asks a machine to promise that it accepts nothing under a lower number or, if it has a Proposal, to accept that.
type Ballot struct {
	Number int64
	// Basis is the roster on which the change builds. A machine that has a later one refuses.
	Basis    Roster
	Proposal *Roster `json:",omitempty"`
}

// Vote is what a machine has last promised and accepted.
type Vote struct {
	Promised int64
	Accepted int64   // the number of Proposal's ballot
	Proposal *Roster `json:",omitempty"`
	// IsGranted, in the answer to a ballot, says that the machine has done as that asks.
	IsGranted bool `json:",omitempty"`
}

// ErrOvertaken says that a change does not build on the latest cluster file.
var ErrOvertaken = errors.New("another change of the cluster file has come between")

// Vote answers a ballot, once the answer is on disk.
func (c *Cluster) Vote(b Ballot) (v Vote, err error) {
	if _, err := c.Adopt(b.Basis); err != nil {
		return v, err
	}
	_, err = c.Edit(func(saved *Cluster) error { // for its lock
		if saved.Revision != b.Basis.Revision {
			return ErrOvertaken
		}
		switch v, err = c.lastVote(); {
		case err != nil:
			return err
		case b.Number < v.Promised || b.Number == v.Promised && b.Proposal == nil:
			return nil
		case b.Proposal != nil:
			v.Accepted, v.Proposal = b.Number, b.Proposal
		}
		v.Promised = b.Number
		text, _ := json.Marshal(v) // its types cannot fail
		v.IsGranted = true
		return WriteFile(c.voteFile(), text, 0o600)
	})
	return v, err
}

func (c *Cluster) voteFile() string { return filepath.Join(c.Dir, "vote.json") }

func (c *Cluster) lastVote() (v Vote, _ error) {
	text, err := os.ReadFile(c.voteFile())
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return v, fmt.Errorf("%s: %w", c.voteFile(), err)
	}
	return v, nil
}

// GivenUpBy lists the hosts whose data a vote's proposal gives up, and the cluster has not.
func (c *Cluster) GivenUpBy(v Vote) (hosts []int) {
	if v.Proposal == nil {
		return nil
	}
	for _, h := range v.Proposal.Hosts {
		if h.ID >= len(c.Hosts) && h.Stage == placement.Rebuilding {
			hosts = append(hosts, h.Parent)
		}
	}
	return hosts
}

// VotedOut is GivenUpBy for the machine's last vote.
func (c *Cluster) VotedOut() []int {
	v, _ := c.lastVote() // the next ballot reports it
	return c.GivenUpBy(v)
}
