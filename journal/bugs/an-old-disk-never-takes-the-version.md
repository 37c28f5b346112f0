# A machine whose whole disk went back never took the new version

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it showed.** After the upgrade from 0.5.0, one machine's folder went back to a snapshot from before it, `bin/` included. Its node stayed out until `upgrade` was run again. With two such disks of five and a reboot of all, no group served. No write was lost.

**Cause.** An upgrade left word of its version only if some machine was absent.

**Fix.** Every upgrade of several machines leaves it, as `set` does.

**A hole in that fix.** The node then came back without `strict_writes=libraries`, which cannot be saved under a supervisor of 0.5.0, and as leader would have taken writes that a library may resend. A host that cannot save that value now keeps to it all the same.
Its machine's messages ask for a restart of `run` until then. Other settings that it has missed with that one wait for the restart too, but for a higher `old_disks`.

**Tests.** `TestAMachineOnAnOldDiskTakesTheVersionAgain`, `TestAHostKeepsAStrictnessThatItsMachineCannotSave`.
