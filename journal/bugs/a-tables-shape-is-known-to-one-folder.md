# Only some folders know the shape of left-over rows

**Open.** It gives wrong answers. Both ways that the tester showed are fixed, and others are left.

**Found by** an independent tester (a model) of the operators' tools, on real clusters of three machines. It also came up in the fix of [the races between a restore and an upgrade](a-reversal-during-a-restore-strands-its-alarms.md).

**How it showed.** A design gains a table, the change is reversed, and a later design has that table with a renamed field. A checked upgrade to it exits with 0, and a debt of 5,010 reads as 11. There are two ways.

- A backup with the left-over rows is restored from one machine's folder, and the upgrade is run from another's.
- The upgrade is run from a copy of the plan that missed the first change and its reversal. The manual asks for a folder that has seen the last upgrade, but this one has the running version, so nothing refuses it.

From the folder that ran the restore or the reversal, the upgrade is refused.

**Cause.** The check read only the tool's own folder: its `tables.json`, which a restore writes nowhere else, and its stored versions.
The check of `SetAllOp` [had that mistake](an-upgrade-that-adds-setop-loses-confirmed-sets.md) too.

**A part of the fix.** If the design has a table that is new to the tool's folder, `upgrade` reads the versions and the `tables.json` of every machine that runs. Hosts now serve that file.
It costs a round of `status`, and a copy of the sources that the folder lacks.

**What is left.** The shape goes unseen if the restore ran in a folder that is no machine's, on a machine that is away or gone, or on one whose hosts are of 0.5.0, which do not serve the file.
So it does if the cluster is stopped, or if the restore comes just after the check. A backup from a folder that lacks the shape does not pass it on.

**Dropped.** Waiting for every machine, as for `SetAllOp`. No table could then be added while one is away, or by `plan`, and a restore from elsewhere would still go unseen.
The shapes belong with the data, or on most machines, and hosts have no request for that yet. To read the data at each upgrade would not tell the rows' shape, and a stopped cluster cannot be read.

**Tests.** `TestEveryFolderKnowsTheShapesThatARunningMachineHas` shows the part that is fixed. `TestAnUpgradeKnowsTheShapesThatAnotherFolderHasRestored` is expected to fail.
