package cluster

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"instep/internal/engine/process/deploy"
)

// resolveChange finishes an installation that got as far as its commit, and undoes one that did not.
func (f *Folder) resolveChange() error {
	if !exists(f.changeDir()) {
		return nil
	}
	if exists(f.staged(f.hashFile())) && !exists(f.staged(f.Binary())) {
		return runStages(f.stagesAfterCommit())
	}
	// The hash goes first, or the rest could be taken for a change that has been committed.
	if err := errors.Join(os.RemoveAll(f.staged(f.hashFile())), deploy.SyncDir(f.changeDir())); err != nil {
		return err
	}
	return f.clearChange()
}

// clearChange deletes what an installation stages, and then change/ itself, unless somebody keeps other files there.
func (f *Folder) clearChange() error {
	var err error
	for _, final := range []string{f.hashFile(), f.Binary(), f.DesignDir(), f.versions().PreviousFile()} {
		err = errors.Join(err, os.RemoveAll(f.staged(final)))
		halfWritten, _ := fs.Glob(os.DirFS(f.changeDir()), "."+filepath.Base(final)+"-*")
		for _, name := range halfWritten {
			err = errors.Join(err, os.Remove(filepath.Join(f.changeDir(), name)))
		}
	}
	if others, unread := os.ReadDir(f.changeDir()); err != nil || unread != nil || len(others) > 0 {
		return err
	}
	return os.Remove(f.changeDir())
}

// stagesAfterCommit can be run again from the first, wherever they were cut short.
func (f *Folder) stagesAfterCommit() []stage {
	return []stage{
		f.versions().Abandon,
		f.retireDesign,
		f.moveIfStaged(f.DesignDir()),
		f.moveIfStaged(f.versions().PreviousFile()),
		func() error { return move(f.staged(f.hashFile()), f.hashFile()) },
		f.clearChange,
	}
}

func (f *Folder) moveIfStaged(final string) stage {
	return func() error {
		if !exists(f.staged(final)) {
			return nil
		}
		return move(f.staged(final), final)
	}
}

// retireDesign makes room for the staged design. It keeps one that differs, for its recordings.
func (f *Folder) retireDesign() error {
	if !exists(f.staged(f.DesignDir())) || !exists(f.DesignDir()) {
		return nil
	}
	hash, err := os.ReadFile(f.staged(f.hashFile()))
	if err != nil {
		return err
	}
	oldHash, _ := os.ReadFile(f.hashFile())
	keep := filepath.Join(f.Dir, "earlier", string(oldHash))
	if len(oldHash) == 0 || bytes.Equal(oldHash, hash) || exists(keep) {
		return os.RemoveAll(f.DesignDir())
	}
	return move(f.DesignDir(), keep)
}

// move renames a file or a folder, durably.
func move(from, to string) error {
	parent := filepath.Dir(to)
	if err := errors.Join(os.MkdirAll(parent, 0o700), deploy.SyncDir(filepath.Dir(parent))); err != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(deploy.SyncDir(parent), deploy.SyncDir(filepath.Dir(from)))
}
