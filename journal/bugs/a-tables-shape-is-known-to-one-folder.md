# Only some folders know the shape of left-over rows

**Open.** It gives wrong answers. No fix has been tried.

**Found by** an independent tester (a model) of the operators' tools, on real clusters of three machines. The fixer of [the races between a restore and an upgrade](a-reversal-during-a-restore-strands-its-alarms.md) met it too.

**How it shows.** A design gains a table, the change is reversed, and a later design has that table with a renamed field. A checked upgrade to it exits with 0, and a debt of 5,010 reads as 11. There are two ways.

- A backup with the left-over rows is restored from one machine's folder, and the upgrade is run from another's.
- The upgrade is run from a copy of the plan that missed the first change and its reversal. The manual asks for a folder that has seen the last upgrade, but this one has the running version, so nothing refuses it.

From the folder that ran the restore or the reversal, the upgrade is refused.

**Cause.** `shapesUnder` reads only the tool's own folder: its `tables.json`, which a restore writes nowhere else, and its stored versions.
The check of `SetAllOp` [had that mistake](an-upgrade-that-adds-setop-loses-confirmed-sets.md), and now asks every machine. That would not be enough here, since a restore may run in a folder that is no machine's.

The shapes belong with the data, or on most machines, and hosts have no request for that yet. To read the data at each upgrade would not tell the rows' shape, and a stopped cluster cannot be read.

**Tests.** `TestEveryFolderKnowsTheShapeOfLeftOverRows` and `TestAnUpgradeKnowsTheShapesThatAnotherFolderHasRestored` are expected to fail.
