package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness"
	"instep/internal/engine/process/machine"
)

// Retire keeps the hosts that have run in this folder from starting in it, or in any later copy of it but the one that is adopted.
func (f *Folder) Retire() error {
	return f.remark(freshness.Host.MayRetire, freshness.Host.Retire)
}

// AdoptRetired makes a copy of a retired folder the one that goes on, if the retired folder knows of no other.
// With isOnlyCopy the operator vouches for that instead, and it may be the retired folder itself.
func (f *Folder) AdoptRetired(isOnlyCopy bool) error {
	return f.remark(freshness.Host.MayAdopt, f.flushing(), func(h freshness.Host) error {
		if err := h.Inherit(); err != nil && !isOnlyCopy { // an original that is there must learn of its heir either way
			return fmt.Errorf("%w; give --only-copy if you know that no other copy has run since the retirement, and that none will", err)
		}
		return nil
	}, freshness.Host.Adopt)
}

// AdoptForTrial lets any copy of a folder start, and leaves its original able to.
func (f *Folder) AdoptForTrial() error {
	if !f.Local() {
		return errors.New("a copy of one machine's folder would join the real cluster; try a backup in a new cluster instead")
	}
	return f.remark(f.flushing(), freshness.Host.Fork)
}

// flushing is a pass that makes the folder durable, since the program that copied it will not have. A data folder may be a link.
func (f *Folder) flushing() func(freshness.Host) error {
	flushAll := sync.OnceValue(func() error { return flushTree(f.Dir) })
	return func(h freshness.Host) error { return errors.Join(flushAll(), flushTree(f.DataDir(h.ID))) }
}

// flushTree flushes a folder and all that is in it, but for what the cluster's user cannot read, such as lost+found.
func flushTree(dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			err = deploy.SyncDir(filepath.Join(dir, name))
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			return nil
		}
		return err
	})
}

// remark holds the locks of the hosts that have run in the folder, and takes them all through each pass in turn.
func (f *Folder) remark(passes ...func(freshness.Host) error) error {
	var hosts []freshness.Host
	locks := []string{"tool"}
	for id := range f.Hosts {
		if f.HasRun(id) || exists(f.Receipt(id)) {
			hosts = append(hosts, freshness.Host{Machine: f.Machine, ID: id})
			locks = append(locks, machine.HostLock(id))
		}
	}
	if len(hosts) == 0 {
		return fmt.Errorf("no host has run in %s, so it can be copied as it is", f.Dir)
	}
	for _, name := range locks {
		lock, err := machine.Lock(f.Dir, name)
		if err != nil {
			return fmt.Errorf("%w; stop the folder's processes first, with \"instep down\"", err)
		}
		defer lock.Release()
	}
	for _, pass := range passes {
		for _, h := range hosts {
			if err := pass(h); err != nil {
				return fmt.Errorf("host %d: %w", h.ID, err)
			}
		}
	}
	return nil
}
