# An upgrade misses a machine that has joined

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** `upgrade` says that all three hosts run the design, in a cluster of four. A later `resize` onto the fourth stops a group.

**Cause.** It did not ask the cluster for joins and moves that its folder had missed.

**Fix.** It asks once it has the lock, and again before it finishes. A machine that has joined in between gives exit code 3.
If a few machines run a version that the folder has replaced, as 0.5.0 may have left them, the next upgrade first leaves word of the design, so that they catch up.

**Test.** `TestAnUpgradeTakesAMachineThatHasJoined`.
