package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

// A leader of a machine with a SetOp logs a run of those, of any slots, as one command of its SetAllOp.
// A replica with another SetAllOp takes that for a client's command, and drops the writes.

// packedFile is among the sources of a version without a SetOp, and has the op under which an earlier one logged runs.
// A machine that joins later does not get that version.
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

// mayHaveRuns reports whether a log may have runs under an op. A machine that is away, or an old disk, keeps them for any time.
func (f *Folder) mayHaveRuns(running *version, op string) bool {
	return running.hasPacked(op) || slices.ContainsFunc(f.versions().WithSources(), func(hash string) bool {
		p, err := project.Open(f.VersionDesign(hash)) // one that cannot be read was not stored whole, and so has never run
		return err == nil && (&version{Version: mixed.Version{Project: p}}).hasPacked(op)
	})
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
func (f *Folder) keepPacking(source, target *version, stop bool) error {
	if source == target || !source.IsOnLibrary() || !target.IsOnLibrary() {
		return nil
	}
	before, sourceErr := source.packing()
	after, targetErr := target.packing()
	switch err := errors.Join(sourceErr, targetErr); {
	case err != nil || before.op == after.op:
		return err
	case f.mayHaveRuns(source, before.op):
		return fmt.Errorf("nothing was changed: the logs may have runs of writes as %q, which a design with the SetAllOp %q would drop\n"+
			"    hint: keep SetAllOp as it is; it cannot change once a version of the cluster has had a SetOp", before.op, after.op)
	case after.packs && !stop:
		return &NeedsStop{Reason: fmt.Sprintf("the new design logs runs of writes as %q, which the old one would drop unless an earlier upgrade adds that SetAllOp alone", after.op)}
	}
	return nil
}
