package handover

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
)

// A parent that was given up for dead may return with the last copy of a group's data. It cannot know whether it has,
// so it never deletes data that no heir has taken. See journal/bugs/repair-strands-a-last-copy.md.

const (
	keptPrefix = "kept-for-"
	// reclaimedFile, in an heir's data folder, says that the log began as a kept copy.
	reclaimedFile = "reclaimed"
)

// KeptMessage goes with the names of kept folders.
const KeptMessage = "keeping the data of nodes that have left without it; delete it once their groups are known to be whole"

func (p *Parent) keptFor(heir int) string {
	return filepath.Join(p.Cluster.DataDir(p.ID), fmt.Sprint(keptPrefix, heir))
}

// Keep sets aside the data of the nodes that have left without a parcel, and gives the folders that it has made.
// It must come before any boot, which deletes that data.
func (p *Parent) Keep() (made []string, _ error) {
	c := p.Cluster
	for _, h := range c.Hosts {
		if !h.IsFork || h.Parent != p.ID || h.Stage == placement.Arriving || exists(p.keptFor(h.ID)) || exists(p.parcel(h.ID)) {
			continue
		}
		if isLogged, err := p.logsNodesOf(h.ID); err != nil {
			return made, err
		} else if !isLogged {
			continue
		} else if err := p.setAside(p.keptFor(h.ID)); err != nil {
			return made, err
		}
		made = append(made, p.keptFor(h.ID))
	}
	return made, nil
}

// logsNodesOf reports whether the host's last boot was with a node that has left by way of an heir.
func (p *Parent) logsNodesOf(heir int) (bool, error) {
	c := p.Cluster
	folder, err := record.List(os.DirFS(c.DataDir(p.ID)))
	if err != nil || len(folder.Segments) == 0 {
		return false, err
	}
	vacant := folder.Segments[len(folder.Segments)-1].Vacant
	for slot, n := range c.Logged(p.ID) {
		host := n.Host
		for host != heir && c.Hosts[host].IsFork {
			host = c.Hosts[host].Parent
		}
		if host == heir && !slices.Contains(vacant, slot) {
			return true, nil
		}
	}
	return false, nil
}

// setAside makes a folder with the whole log.
func (p *Parent) setAside(kept string) error {
	dir, draft := p.Cluster.DataDir(p.ID), kept+draftSuffix
	var slots []int
	for slot := range p.Cluster.Logged(p.ID) {
		slots = append(slots, slot)
	}
	if err := errors.Join(os.RemoveAll(draft), os.Mkdir(draft, 0o700)); err != nil {
		return err
	} else if err := wal.Fork(dir, slots, draft); err != nil {
		return err
	}
	// The log may not have been stopped, and its last flush may then be only in a shadow.
	shadows, _ := fs.Glob(os.DirFS(dir), record.ShadowPrefix+"*") // the pattern is well formed
	for _, name := range shadows {
		if err := wal.CopyFile(os.DirFS(dir), name, draft); err != nil {
			return err
		}
	}
	return rename(draft, kept)
}

// keepParcels sets aside the parcels that no heir has taken. It must come before their folder is deleted.
func (p *Parent) keepParcels(c *deploy.Cluster) (err error) {
	for _, h := range c.Hosts {
		if log := filepath.Join(p.parcel(h.ID), logFolder); h.Parent == p.ID && exists(log) {
			err = errors.Join(err, rename(log, p.keptFor(h.ID)))
		}
	}
	return err
}

// ClearAway deletes the data folder of a closed host that has stopped, but for what no heir has taken. It names that.
func (p *Parent) ClearAway() (kept []string, _ error) {
	dir := p.Cluster.DataDir(p.ID)
	if !exists(dir) {
		return nil, nil
	} else if _, err := p.Keep(); err != nil {
		return nil, err
	} else if err := p.keepParcels(p.Cluster); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if name := filepath.Join(dir, e.Name()); strings.HasPrefix(e.Name(), keptPrefix) {
			kept = append(kept, name)
		} else if e.Name() != parcelsFolder {
			err = errors.Join(err, os.RemoveAll(name))
		}
	}
	if err != nil || kept != nil {
		return kept, err
	}
	return nil, os.RemoveAll(dir) // the parcels go last, since they tell Keep that the log was handed over
}

// ErrNotKept says that a parent answers, and has no copy for an heir.
var ErrNotKept = errors.New("it has kept no copy")

// Kept gives the copy that the parent of a Rebuilding heir has of its nodes' data.
func Kept(ctx context.Context, client *admin.Client, heir deploy.Host) (fs.FS, error) {
	data := dataOf(ctx, client, heir.Parent)
	for _, name := range []string{path.Join(parcelsFolder, strconv.Itoa(heir.ID), logFolder), fmt.Sprint(keptPrefix, heir.ID)} {
		if files, err := fs.ReadDir(data, name); len(files) > 0 {
			return fs.Sub(data, name)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, ErrNotKept
}

// HasReclaimed reports whether a host says that its log began as a kept copy.
func HasReclaimed(ctx context.Context, client *admin.Client, host int) bool {
	ctx, cancel := context.WithTimeout(ctx, admin.AskTimeout)
	defer cancel()
	_, err := fs.Stat(dataOf(ctx, client, host), reclaimedFile)
	return err == nil
}

// BeganAs reports whether a host's log goes on from a kept copy, as it does if an operator has put that in its folder.
// One that began on an empty disk may lack what the copy has, however much it has been sent since.
func BeganAs(ctx context.Context, client *admin.Client, host int, kept fs.FS) bool {
	own, unread := record.List(dataOf(ctx, client, host))
	copied, err := record.List(kept)
	return errors.Join(unread, err) == nil && len(own.Segments) > 0 && len(copied.Segments) > 0 && own.Segments[0].Log == copied.Segments[0].Log
}

func dataOf(ctx context.Context, client *admin.Client, host int) fs.FS {
	return mirror.DataOf(mirror.FilesAt(ctx, client, []int{host}), host)
}

func exists(name string) bool {
	_, err := os.Stat(name)
	return err == nil
}
