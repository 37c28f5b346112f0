# A reversal dropped what was written to a new table

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it showed.** A machine widened its accounts as the manual says: a new table behind `Since`, and the old one where that has no row. After 10 payments, an upgrade and 90 more, a checked `--reverse` exited with 0, and the balance was 10. Five later payments vanished at the next upgrade, hidden by the new table's row.

**Cause.** A reversal looked for alarms and messages that the earlier design lacks, and took all rows for harmless since they stay. They are harmless only if no remaining command uses them.

**Fix.** A reversal, or any change that lowers the level, is refused if the earlier design lacks a table that the later one reads or writes other than for added ops. That holds with `--unchecked`, and the upgrade notes it beforehand.
An unfinished upgrade can still be reversed while no group has enabled the change. The store's vouchers are exempt, since it was written to go back without them.

**Dropped.** The first version read the data, and refused only if the table had rows. But the level must fall before such a look decides, and the fall is the harm: a row written after the first look is missed by the commands that follow, and hides their writes once the level has risen again.
Refusing every table with rows would have ended the reversal of plain new commands, which loses nothing.

**Cost.** Such a change cannot be reversed even while its table is empty. A table that the search cannot tie to a test of `c.op` counts as used.

**Data.** After such a reversal by 0.5.0, the rows are still stored. Writes made between it and the next upgrade are in the old table, behind them.

**Tests.** `TestAReversalStrandsNoRows`, `TestOnlyTablesThatOldCommandsUseAreStranded` and `TestALevelStaysLowOnlyWhileEachGroupWaitsForANode`.
