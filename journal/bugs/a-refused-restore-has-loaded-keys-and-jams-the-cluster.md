# A refused restore has loaded keys, and the cluster never serves again

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A file with an expiry goes into a store of 0.4.0. `restore` exits with 2 after it has loaded the strings, and no restore can finish.

**Cause.** It claimed and loaded the groups without asking whether the design takes rows and messages, or knows their ops.

**Fix.** The check of the file counts its rows, alarms and messages, and compares them with the design before any claim. A reversal uses the same comparison.

**Cost.** `backup` and `restore` first load the cluster's design. A file with rows is refused from a folder that lacks that.

**Test.** `TestAFileThatDoesNotFitIsRefusedBeforeAnyGroupIsClaimed`.
