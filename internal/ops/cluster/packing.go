package cluster

import (
	"errors"
	"fmt"

	"instep/internal/compile/build"
)

// A leader of a machine with a SetOp logs a run of those, of any slots, as one command of its SetAllOp.
// A replica with another SetAllOp takes that for a client's command, and drops the writes.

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

// keepPacking refuses a change of the SetAllOp if a replica could meet a run that the other version has logged.
// The source's stay in the logs, also after a full stop.
func keepPacking(source, target *version, stop bool) error {
	if source == target || !source.IsOnLibrary() || !target.IsOnLibrary() {
		return nil
	}
	before, sourceErr := source.packing()
	after, targetErr := target.packing()
	switch err := errors.Join(sourceErr, targetErr); {
	case err != nil || before.op == after.op:
		return err
	case before.packs:
		return fmt.Errorf("nothing was changed: the logs have runs of writes as %q, which a design with the SetAllOp %q would drop\n"+
			"    hint: keep SetAllOp as it is; or take SetOp out in one upgrade, and change SetAllOp in a later one", before.op, after.op)
	case after.packs && !stop:
		return &NeedsStop{Reason: fmt.Sprintf("the new design logs runs of writes as %q, which the old one would drop unless an earlier upgrade adds that SetAllOp alone", after.op)}
	}
	return nil
}
