package handover

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
)

// copiesAtOnce is how many files of a parcel are copied side by side, so that the network and the disk both have work.
const copiesAtOnce = 3

// heir is one attempt of a fork to arrive.
type heir struct {
	*deploy.Cluster
	deploy.Host
	Terms
	client *admin.Client
}

// Terms is what an attempt to arrive goes by, beside the cluster file.
type Terms struct {
	SaysServing bool // the design's nodes report that they serve
	// Reclaims has a Rebuilding heir start on its parent's kept copy, and not on an empty disk. It gets no witness.
	Reclaims bool
}

// Arrive gives nil once a host may boot, and otherwise says what it waits for. It copies a witness that it gets into the host's.
func Arrive(ctx context.Context, c *deploy.Cluster, host int, witness []byte, terms Terms) error {
	dir := c.DataDir(host)
	arrived := filepath.Join(dir, "arrived")
	files, missing := os.ReadDir(arrived)
	if !c.Hosts[host].IsPending() || missing == nil && len(files) == 0 {
		return nil
	}
	client, err := admin.NewClient(c)
	if err != nil {
		return err
	}
	client.KeepConnections()
	defer client.Close()
	terms.Reclaims = terms.Reclaims && c.Hosts[host].Stage == placement.Rebuilding
	h := heir{c, c.Hosts[host], terms, client}
	if missing != nil {
		if err := h.fence(ctx); err != nil {
			return err
		} else if err := h.requireServing(ctx); err != nil {
			return err
		} else if err := h.copyParcel(ctx, filepath.Join(dir, "arriving"), arrived); err != nil {
			return fmt.Errorf("it has yet to get its nodes' data from machine %s: %w", c.Hosts[h.Parent].Machine, err)
		}
	}
	if h.Stage == placement.Arriving {
		given, err := client.Release(ctx, host)
		if err != nil {
			return fmt.Errorf("machine %s has yet to give up its nodes' data: %w", c.Hosts[h.Parent].Machine, err)
		}
		copy(witness, given)
	}
	files, err = os.ReadDir(arrived)
	for _, f := range files {
		err = errors.Join(err, os.Rename(filepath.Join(arrived, f.Name()), filepath.Join(dir, f.Name())))
	}
	return errors.Join(err, deploy.SyncDir(dir), deploy.SyncDir(arrived))
}

// fence gives nil once no other host of the heir's groups takes a link from an earlier place of its nodes.
// A majority would not do: one that has not heard would count the old place beside the others' count of the new.
func (h heir) fence(ctx context.Context) error {
	roster := h.Roster()
	failed := admin.Each(h.Peers(h.Host.ID), func(peer int) error {
		held, err := h.client.Exchange(ctx, peer, roster)
		if err != nil {
			return err
		}
		// A later roster may be of a change that knew nothing of this one.
		if _, err := h.With(held); err != nil {
			return err
		}
		// One that is about to give nodes away runs on under its old cluster file.
		report, err := h.client.Status(ctx, peer)
		if err == nil && (report.Draining || report.State == admin.Hung || report.State == admin.Stopping) {
			return errors.New("it has yet to restart")
		}
		return err
	})
	if len(failed) == 0 {
		return nil
	}
	first := slices.Min(slices.Collect(maps.Keys(failed)))
	return fmt.Errorf("machine %s has yet to confirm the move: %w", h.Hosts[first].Machine, failed[first])
}

// requireServing keeps a blank node out of a group that waits, which it could open without writes that only the dead disk has.
func (h heir) requireServing(ctx context.Context) error {
	waiver := filepath.Join(h.DataDir(h.Host.ID), "start-blank")
	if _, err := os.Stat(waiver); err == nil || h.Stage != placement.Rebuilding || !h.SaysServing || h.Reclaims {
		return nil
	}
	var serving sync.Map // by group
	admin.Each(h.Peers(h.Host.ID), func(peer int) error {
		report, err := h.client.Status(ctx, peer)
		if err != nil {
			return err
		}
		for _, n := range h.NodesOn(peer) {
			if slices.ContainsFunc(report.Nodes, func(r admin.NodeReport) bool { return r.ID == n.ID && r.Status.Serving }) {
				serving.Store(n.Group, true)
			}
		}
		return nil
	})
	for _, group := range h.GroupsOn(h.Host.ID) {
		if _, serves := serving.Load(group); !serves {
			return fmt.Errorf("group %d does not serve, and an empty disk could open it; to allow that, create %s", group, waiver)
		}
	}
	return nil
}

// copyParcel makes a folder with the parcel's files, by way of another. It has none if the heir is to start blank,
// if the parent had lost its disk, or if the heir has lost its own since it took them.
func (h heir) copyParcel(ctx context.Context, draft, whole string) error {
	if err := errors.Join(os.RemoveAll(draft), os.Mkdir(draft, 0o700)); err != nil {
		return err
	} else if h.Reclaims {
		return h.copyKept(ctx, draft, whole)
	} else if h.Stage == placement.Rebuilding {
		return rename(draft, whole)
	}
	data := dataOf(ctx, h.client, h.Parent)
	parcel := path.Join(parcelsFolder, strconv.Itoa(h.Host.ID))
	if _, err := fs.Stat(data, parcel); errors.Is(err, fs.ErrNotExist) {
		_, err := h.client.Exchange(ctx, h.Parent, h.Roster())
		return errors.Join(errors.New("it has not stopped them"), err)
	} else if err != nil {
		return err
	}
	log, _ := fs.Sub(data, path.Join(parcel, logFolder)) // the name is valid
	files, err := fs.ReadDir(log, ".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return copyFiles(log, files, draft, whole)
}

// copyKept is copyParcel for an heir that Reclaims. The parent keeps its copy.
func (h heir) copyKept(ctx context.Context, draft, whole string) error {
	dir := h.DataDir(h.Host.ID)
	if own, err := os.ReadDir(dir); err != nil {
		return err
	} else if slices.ContainsFunc(own, func(e fs.DirEntry) bool { return wal.Owns(e.Name()) }) {
		return fmt.Errorf("%s has a log already", dir)
	}
	log, err := Kept(ctx, h.client, h.Host)
	if err != nil {
		return err
	}
	files, err := fs.ReadDir(log, ".")
	if err := errors.Join(err, deploy.WriteFile(filepath.Join(draft, reclaimedFile), nil, 0o600)); err != nil {
		return err
	}
	return copyFiles(log, files, draft, whole)
}

func copyFiles(log fs.FS, files []fs.DirEntry, draft, whole string) error {
	var copies errgroup.Group
	copies.SetLimit(copiesAtOnce)
	for _, f := range files {
		copies.Go(func() error { return wal.CopyFile(log, f.Name(), draft) })
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	return rename(draft, whole)
}
