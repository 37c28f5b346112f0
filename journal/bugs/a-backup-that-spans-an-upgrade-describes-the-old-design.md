# A backup that spanned an upgrade described the old design

**Found by** an independent tester (a model) of the operators' tools, on a real cluster.

**How it showed.** A backup was under way as an upgrade added a table. The restarts made it begin again, and it exited with 0. The file had the new table's rows, but neither its shape nor its name.
The design that it was taken from refused it with exit code 2, and asked for `--from`. The earlier design [should have refused it](a-restore-takes-rows-of-a-table-that-the-design-lacks.md), and took it.
That cluster did not learn the shape, so a checked upgrade to the table with a renamed field passed, and a debt of 5,010 read as 11. The backup was paused during the upgrade, in place of a large cluster.

**Cause.** The tool asked one host for its version, once, before the first attempt. At its end `save` compared only the migrations.

**Fix.** Each attempt asks for the tables before it reads the data and afterwards, and begins again if they differ. They are those of every version that some host runs, since one group may use a new table while another's host has the old version.
If no one version has them all, no design might take the file, so the backup exits with 3.

**Dropped.** Asking `HasChanged`, as [a restore does](a-reversal-during-a-restore-strands-its-alarms.md) and as the expected failure assumed. It says no if the backup began when some host had the new version already, and yes after an upgrade that leaves the tables alone.

**Cost.** The designs' sources are read twice for each attempt. A backup whose moment came before the upgrade begins again too.

**Data.** Restore such a file with `--from` and the later design, into a cluster of that design.

**Tests.** `TestABackupDescribesTheDesignThatItHasRead`, `TestABackupDuringAnUpgradeHasTheTablesOfBothVersions`.
