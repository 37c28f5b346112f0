# `upgrade` on a copy of the folder still killed live hosts of an earlier release

Found by an independent tester (a model), in the fixes of migrations and of folders.

**How it showed.** With a cluster of 262fd4c running, `upgrade` on a copy of its folder made all hosts die of SIGBUS.

**Cause.** Hosts that run from another copy were known only by the lock on their witnesses, which released hosts do not take.

**Fix.** If the folder's binary is of an earlier release, a host that has a witness on this machine and listens at its admin address counts as running. No token is sent to it.

**Test.** `TestACopyOfAnEarlierReleasesFolderLeavesItsHostsAlone`.

**Cost.** A connection attempt for each host that is down and has a witness. A released host that does not listen yet, or is in another network namespace, is not seen.
