# A restore reads rows in another shape

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A field of the bank is renamed, and an old backup is restored. The held amount and the credit limit change places, and an account is overdrawn.

**Cause.** Rows have no names of fields, and the file did not have the tables' shapes.

**Fix.** The header has them as `tables`, and `restore` refuses a design that differs in a table of which the file has rows. The cluster's folder remembers the shapes of tables that its design lacks.
A file of 0.5.0 has no shapes, and [needs more](a-file-without-shapes-is-read-in-any.md).

**Test.** `TestAFileThatDoesNotFitIsRefusedBeforeAnyGroupIsClaimed`, and `TestAClusterLearnsTheShapeOfRowsThatItHasNoTableFor`.
