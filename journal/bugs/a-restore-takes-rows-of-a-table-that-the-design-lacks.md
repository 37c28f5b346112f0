# A restore took rows of a table that the design lacks

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it showed.** A machine had moved its balances to a new table. Its backup went into a cluster of the earlier design with exit code 0, and a balance of 100 was then 10.

**Cause.** `restore` compared only the tables that both designs have. It let the others pass because a cluster keeps the rows of a table that it has given up, and must be able to restore its own backups.

**Fix.** A file's header names the tables that its design declared. `restore` refuses rows of those if the cluster's design lacks the table, or, but for the tables of 0.5.0's stock designs, while an upgrade is unfinished.
Rows that were left over already still pass, and so do the store's vouchers. A file of 0.5.0 names no tables, so all its rows count, unless `--from` names a design without them.

**Cost.** A backup no longer goes straight into a later design that has dropped one of its tables. Restore it into its own, and upgrade.

**Data.** After such a restore by 0.5.0, the rows are stored but unread.

**Test.** `TestRowsOfATableThatTheDesignLacksAreRefusedUnlessTheyWereLeftOver`. It replaces a row of `TestAFileWithoutShapesNeedsItsDesignUnlessThatIsAStockOne` that asked for the bug.
