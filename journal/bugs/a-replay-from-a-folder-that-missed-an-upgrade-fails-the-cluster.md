# A replay from a folder that had missed an upgrade failed the cluster

**Found by** an independent tester (a model) of the checker.

**How it showed.** `verify --replay` in the folder that `plan` made held the new version's steps against the old design, and made that failure the cluster's verdict.

**Cause.** Only a follower required that its folder has the version which the hosts run.

**Fix.** Every check and `log` require that, unless `--design` is given. They exit with 2, and say which folder to use. A false failure that is already stored goes with `instep acknowledge`.

**Test.** `TestAFolderThatMissedAnUpgradeFailsNoRun`.
