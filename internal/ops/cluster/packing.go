package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
)

// A leader of a machine with a SetOp logs a run of those, of any slots, as one command of its SetAllOp.
// A replica with another SetAllOp takes that for a client's command, and drops the writes.

// packedFile is among the sources of a version without a SetOp, and has the op under which an earlier one logged runs.
// A machine that was away meanwhile does not get that version.
const packedFile = "packed.txt"

// packing is how a version logs such runs.
type packing struct {
	packs bool
	op    string
}

func (v *version) packing() (*packing, error) {
	if v.packed == nil {
		ops, err := build.Evaluate(v.buildOptions(), "<<SetOp, SetAllOp>>")
		if err != nil {
			return nil, err
		}
		v.packed = &packing{textsOf(ops)[0] != "_set", textsOf(ops)[1]}
	}
	return v.packed, nil
}

// hasPacked reports whether a version, or one that came before it, logs runs under an op.
func (v *version) hasPacked(op string) bool {
	if noted, err := os.ReadFile(filepath.Join(v.Project.Dir, packedFile)); err == nil && string(noted) == op {
		return true
	} else if !v.IsOnLibrary() {
		return false
	}
	own, err := v.packing()
	return err == nil && own.packs && own.op == op
}

// hasPackedIn is hasPacked for a folder of sources. One that cannot be opened was not stored whole, and so has never run.
func hasPackedIn(dir, op string) bool {
	p, err := project.Open(dir)
	return err == nil && (&version{Version: mixed.Version{Project: p}}).hasPacked(op)
}

// mayHaveRuns reports whether a log may have runs under an op. A machine that is away, or an old disk, keeps them for any time.
// Any folder may have missed a version, so to rule them out it needs those of every machine.
func (f *Folder) mayHaveRuns(ctx context.Context, running *version, op string) (bool, error) {
	own := f.versions().WithSources()
	if running.hasPacked(op) || slices.ContainsFunc(own, func(hash string) bool { return hasPackedIn(f.VersionDesign(hash), op) }) {
		return true, nil
	} else if f.Local() {
		return false, nil
	}
	seen := f.wholeVersions()
	var unknown error
	for _, name := range f.machinesOf(f.HostIDs()) {
		found, err := anyVersionIn(mirror.FilesAt(ctx, f.admin, f.HostsOf(name)), seen, func(dir string) bool { return hasPackedIn(dir, op) })
		if found {
			return true, nil
		} else if err != nil && unknown == nil {
			unknown = &Unfinished{fmt.Sprintf("Nothing was changed: SetAllOp can change only if no version of the cluster has had a SetOp, "+
				"and %s did not tell which versions it has: %v\nRun instep upgrade while every machine is up, or keep SetAllOp as it is.", name, err)}
		}
	}
	return false, unknown
}

// wholeVersions gives those that the folder has all of.
func (f *Folder) wholeVersions() map[string]bool {
	whole := map[string]bool{}
	for _, hash := range f.versions().WithSources() {
		whole[hash] = f.versions().Has(hash)
	}
	return whole
}

// anyVersionIn reports whether something holds of the sources of some version in a machine's files.
// It passes over those that have been seen whole, and adds to them.
func anyVersionIn(files fs.FS, seen map[string]bool, holds func(dir string) bool) (bool, error) {
	scratch, err := os.MkdirTemp("", "instep-designs-")
	if err != nil {
		return false, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	there := new(deploy.Cluster) // its paths are relative
	stored, err := fs.ReadDir(files, filepath.Dir(there.VersionDir("any")))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // it has had only the version that runs
	}
	for i, entry := range stored {
		hash := entry.Name()
		if !entry.IsDir() || seen[hash] {
			continue
		}
		_, noBinary := fs.Stat(files, there.VersionBinary(hash)) // that is stored last
		design, err := designAt(files, hash)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		dir := filepath.Join(scratch, strconv.Itoa(i))
		if err := errors.Join(err, os.Mkdir(dir, 0o700), writeFiles(dir, design)); err != nil {
			return false, err
		} else if holds(dir) {
			return true, nil
		}
		seen[hash] = noBinary == nil
	}
	return false, err
}

// passPackingOn notes among a target's sources that the logs may have runs, if it makes none itself.
func (f *Folder) passPackingOn(source, target *version) error {
	if !source.IsOnLibrary() || !target.IsOnLibrary() {
		return nil
	}
	after, err := target.packing()
	if err != nil || after.packs || !source.hasPacked(after.op) {
		return err
	}
	return f.addToSources(target, packedFile, []byte(after.op))
}

// keepPacking refuses a change of the SetAllOp if a replica could meet a run that another version has logged.
// Those of the source and of earlier versions stay in the logs, also after a full stop.
func (f *Folder) keepPacking(ctx context.Context, source, target *version, stop bool) error {
	if source == target || !source.IsOnLibrary() || !target.IsOnLibrary() {
		return nil
	}
	before, sourceErr := source.packing()
	after, targetErr := target.packing()
	if err := errors.Join(sourceErr, targetErr); err != nil || before.op == after.op {
		return err
	}
	switch hasRuns, err := f.mayHaveRuns(ctx, source, before.op); {
	case err != nil:
		return err
	case hasRuns:
		return fmt.Errorf("nothing was changed: the logs may have runs of writes as %q, which a design with the SetAllOp %q would drop\n"+
			"    hint: keep SetAllOp as it is; it cannot change once a version of the cluster has had a SetOp", before.op, after.op)
	case after.packs && !stop:
		return &NeedsStop{Reason: fmt.Sprintf("the new design logs runs of writes as %q, which the old one would drop unless an earlier upgrade adds that SetAllOp alone", after.op)}
	}
	return nil
}
