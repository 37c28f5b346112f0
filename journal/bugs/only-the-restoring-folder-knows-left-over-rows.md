# Only the folder that restored left-over rows knows their shape

**Found by** a fixer (a model), while it closed [the races between a restore and an upgrade](a-reversal-during-a-restore-strands-its-alarms.md).

**How it showed.** A file had a row of a table that a reversal had left behind. It was restored from a copy of the cluster's folder. After that, an upgrade from the original added the table in another shape, and was not refused.

**Cause.** `restore` notes such shapes in the `tables.json` of the folder that it runs from. No host gets them until an upgrade from that folder.

**Not fixed.** The shapes belong with the data, or on most machines, and hosts have no request for that yet. To read the data at each upgrade that adds a table would not tell the rows' shape, and a stopped cluster cannot be read.

**Meanwhile.** Upgrade from the folder that restored, or copy its `tables.json` first.

**Test.** `TestAnUpgradeKnowsTheShapesThatAnotherFolderHasRestored`, which is expected to fail.
