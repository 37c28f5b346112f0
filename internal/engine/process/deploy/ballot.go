package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
		name := filepath.Join(c.Dir, "vote.json")
		text, err := os.ReadFile(name)
		if err == nil {
			err = json.Unmarshal(text, &v)
		}
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%s: %w", name, err)
		case b.Number < v.Promised || b.Number == v.Promised && b.Proposal == nil:
			return nil
		case b.Proposal != nil:
			v.Accepted, v.Proposal = b.Number, b.Proposal
		}
		v.Promised = b.Number
		text, _ = json.Marshal(v) // its types cannot fail
		v.IsGranted = true
		return WriteFile(name, text, 0o600)
	})
	return v, err
}
