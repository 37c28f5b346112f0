# A reversal during a restore left alarms in a design that lacks their op

**Found by** a reader of the code (a model), as a lead. A fixer (a model) then showed it on a real cluster.

**How it showed.** A restore of 20,000 alarms was paused while it read its file, and the empty cluster was taken back to a design without their op. Both commands exited with 0, and the alarms were loaded.
A large file opens the same window without a pause.

**Cause.** `restore` asked what the design knows once, before it read the file. The reversal read the data, and found none.

**Fix.** A restore of rows or messages asks the hosts again once it has claimed the groups, and before it lets them serve. If a host has another version, or a group a lower level, it exits with 3, and the next run judges the file anew.
From the claim on, an upgrade cannot read the data, and so gives nothing up. A restore that has loaded nothing withdraws its claim. In the same run on a real cluster, it exited with 3 and then with 2, and the cluster served.

**Dropped.** Judging the fit again in full. That takes seconds, and would take a replica that catches up for one in an upgrade.

**What is left.** Two narrow races, which were seen only in the code. An upgrade that drops an op and keeps its level can read an empty cluster, and a whole restore can then end before the first host changes.
And an upgrade that adds a table does not see left-over rows of that name which are restored after its check.

**Cost.** Two more rounds of `status`. Such a restore needs the admin port of each group's leader, and must be run again after any upgrade that comes meanwhile.

**Data.** The file is unharmed. Restore it into a new cluster of the design that knows its ops.

**Tests.** `TestARestoreDoesNotEndIfAnUpgradeHasComeSinceItsCheck`, `TestAFolderThatMissedAnUpgradeLearnsWhatTheDataMeans`.
