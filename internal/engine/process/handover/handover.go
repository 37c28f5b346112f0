// Package handover takes the data of some nodes from a host that has stopped to its heir: a fork, on another machine.
//
// The cluster file decides a move, and the two hosts then carry it out by themselves:
//
//  1. The parent stops, and packs a parcel of its log for each heir. It then starts again without those nodes.
//  2. The heir has every other host of its groups save the cluster file, so that none takes a link from the parent again.
//  3. It copies the parcel to its own disk.
//  4. It has the parent give the parcel up, and gets the nodes' witness in return. That is in memory, and is given once.
//  5. It boots. If the witness was lost on the way, that is a boot as after a power cut.
//
// Each step may be repeated after a crash. Package seatmodel has the model.
//
//	host-3/parcels/12/log/    in the parent's data folder: the parcel for host 12, until it is given up
//	host-3/kept-for-12/       in place of that, if host 12 starts on an empty disk: only an operator deletes it
//	host-12/arriving/         in the heir's: a copy that is not whole yet
//	host-12/arrived/          a whole one. It stays, empty, once its files have become the host's.
//	host-12/reclaimed         says that those files were a kept copy
package handover

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

const (
	parcelsFolder = "parcels"
	logFolder     = "log"
	draftSuffix   = ".draft"
)

// Parent is a host from which nodes may move. Any goroutine may use it.
type Parent struct {
	Cluster *deploy.Cluster
	ID      int

	mu sync.Mutex
}

func (p *Parent) parcel(heir int) string {
	return filepath.Join(p.Cluster.DataDir(p.ID), parcelsFolder, strconv.Itoa(heir))
}

func (p *Parent) witnessFor(heir int) string {
	return fmt.Sprint(p.Cluster.Witness(p.ID), ".for-", heir)
}

// MustPack reports whether the host has heirs in a cluster file that have had no parcels. It must not boot on that until they have.
func (p *Parent) MustPack(c *deploy.Cluster) bool {
	return slices.ContainsFunc(c.Heirs(p.ID), func(heir int) bool { return !exists(p.parcel(heir)) })
}

// Pack makes the parcels of all those heirs, or none. The log must have been stopped with their nodes, and with this witness.
func (p *Parent) Pack(c *deploy.Cluster, witness []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	dir := c.DataDir(p.ID)
	parcels := filepath.Join(dir, parcelsFolder)
	draft := parcels + draftSuffix
	if err := p.keepParcels(c); err != nil {
		return err
	} else if err := errors.Join(os.RemoveAll(draft), os.RemoveAll(parcels)); err != nil {
		return err
	}
	for _, heir := range c.Heirs(p.ID) {
		var slots []int
		for slot, n := range c.Logged(heir) {
			if n.Host == heir {
				slots = append(slots, slot)
			}
		}
		into := filepath.Join(draft, strconv.Itoa(heir), logFolder)
		if err := os.MkdirAll(into, 0o700); err != nil {
			return err
		} else if err := errors.Join(wal.Fork(dir, slots, into), deploy.SyncDir(filepath.Dir(into)), os.WriteFile(p.witnessFor(heir), witness, 0o600)); err != nil {
			return err
		} else if err := packNotes(dir, c.NodesOn(heir), into); err != nil {
			return err
		}
	}
	return rename(draft, parcels)
}

// WentBackFile names the file in a data folder which says that a node's data has gone back. It moves with the node.
func WentBackFile(node int) string { return fmt.Sprint("went-back-", node) }

func packNotes(dir string, nodes []deploy.Node, into string) (err error) {
	for _, n := range nodes {
		if name := WentBackFile(n.ID); exists(filepath.Join(dir, name)) {
			err = errors.Join(err, deploy.WriteFile(filepath.Join(into, name), nil, 0o600))
		}
	}
	return err
}

// rename gives a folder another name, durably, once its own list of names is.
func rename(from, to string) error {
	if err := deploy.SyncDir(from); err != nil {
		return err
	} else if err := os.Rename(from, to); err != nil {
		return err
	}
	return deploy.SyncDir(filepath.Dir(to))
}

// Release gives up the parcel of an heir that has copied it. It gives the witness, unless that has been given or lost.
func (p *Parent) Release(_ context.Context, heir admin.Heir) (witness []byte, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.Cluster.Current(); !slices.Contains(c.Heirs(p.ID), heir.Host) || c.Hosts[heir.Host].Generation != heir.Generation {
		return nil, fmt.Errorf("host %d, of generation %d, is not its heir", heir.Host, heir.Generation)
	}
	log := filepath.Join(p.parcel(heir.Host), logFolder)
	if witness, err = os.ReadFile(p.witnessFor(heir.Host)); err == nil {
		err = os.Remove(p.witnessFor(heir.Host))
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = rename(log, log+".given")
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = deploy.SyncDir(p.parcel(heir.Host)) // whoever renamed it may have been killed before that was durable
	}
	if err != nil {
		return nil, err
	}
	_ = os.RemoveAll(log + ".given") // or else it goes with the next parcels
	return witness, nil
}
