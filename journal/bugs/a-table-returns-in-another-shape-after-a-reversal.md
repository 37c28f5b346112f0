# After a reversal, a table returns in another shape

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A command with a table is rolled out, used, rolled back, and rolled out with a renamed field. A debt of 5,010 reads as 11.

**Cause.** `upgrade` compared shapes only with the installed design, and the rows of a removed table stay.

**Fix.** It compares them with every version that the folder has kept, which also covers what 0.5.0 reversed. A rolling upgrade stores the shapes that a version lacks among its sources, so they reach machines that join later.

**Cost.** A table's name keeps its shape even if no row is left. Each kept version is loaded at an upgrade, a backup and a restore.

**Test.** `TestAReversalLeavesNoAlarmOrMessageBehind`.
