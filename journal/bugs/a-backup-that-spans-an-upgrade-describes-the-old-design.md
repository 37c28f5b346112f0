# A backup that spans an upgrade describes the old design

**Open.** It can lead to wrong answers. No fix has been tried.

**Found by** an independent tester (a model) of the operators' tools, on a real cluster.

**How it shows.** A backup is under way as an upgrade adds a table. The restarts make it begin again, and it exits with 0. The file has the new table's rows, but neither its shape nor its name.
The design that it was taken from refuses it with exit code 2, and asks for `--from`. The earlier design [should refuse it](a-restore-takes-rows-of-a-table-that-the-design-lacks.md), and takes it.
That cluster does not learn the shape, so a checked upgrade to the table with a renamed field passes, and a debt of 5,010 reads as 11.

The backup was paused during the upgrade, in place of a large cluster. One that begins after the upgrade is right.

**Cause.** The tool asks for the tables once, before the first attempt. At its end `save` compares only the migrations. A restore [asks again](a-reversal-during-a-restore-strands-its-alarms.md) by `HasChanged`, and a backup does not.

**Test.** `TestABackupDescribesTheDesignThatItHasRead` is expected to fail.
