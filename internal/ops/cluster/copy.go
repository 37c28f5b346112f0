package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/machine"
)

// All copies of a cluster's folder on one machine share the witnesses, and a host has its own for as long as it runs.

// runsElsewhere reports whether a host runs on this machine from another copy of the folder.
func (f *Folder) runsElsewhere(host int) bool {
	return !f.Running(host) && wal.WitnessInUse(f.Witness(host))
}

// requireOwnHosts refuses a folder whose hosts run from another copy of it.
func (f *Folder) requireOwnHosts(ctx context.Context) error {
	// A host of this folder that is starting or dying may look like that for a moment.
	const looks, pause = 20, 50 * time.Millisecond
	for look := 1; ; look++ {
		host := slices.IndexFunc(f.allHosts(), f.runsElsewhere)
		if host < 0 {
			return nil
		} else if look == looks {
			return fmt.Errorf("host %d is running from another copy of %s, so nothing was changed; use that folder, or stop the cluster there first", host, f.Dir)
		}
		if err := machine.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}
