# A reversal during a restore left alarms in a design that lacks their op

**Found by** a reader of the code (a model), as a lead. A fixer (a model) then showed it on a real cluster.

**How it showed.** A restore of 20,000 alarms was paused while it read its file, and the empty cluster was taken back to a design without their op. Both commands exited with 0, and the alarms were loaded.
A large file opens the same window without a pause.

**Cause.** `restore` asked what the design knows once, before it read the file. The reversal read the data, and found none.

**Fix.** A restore of rows or messages asks the hosts again once it has claimed the groups, and before it lets them serve. If a host has another version, or a group a lower level, it exits with 3, and the next run judges the file anew.
From the claim on, an upgrade cannot read the data, and so gives nothing up. A restore that has loaded nothing withdraws its claim. In the same run on a real cluster, it exited with 3 and then with 2, and the cluster served.

**Dropped.** Judging the fit again in full. That takes seconds, and would take a replica that catches up for one in an upgrade.

**Two further races** were first seen in the code, and then shown by tests that run a whole restore while an upgrade stands still. Both commands succeeded.
An upgrade that drops an op and keeps its level read an empty cluster, and the restore ended before the first host changed. Until then, no host's status showed the upgrade.
And an upgrade that adds a table did not see left-over rows of that name which were restored after its check.

**Their fix.** For ops, each command leaves its sign, and then looks for the other's. The upgrade begins on most hosts of group 0, and reads the data once more. The restore claims the groups, and asks most hosts of group 0 whether an upgrade has begun.
Hosts of earlier releases answer that too. A full stop on one machine does the same, and takes its beginning back once the hosts are down.
A restore that has loaded something does not ask again: the upgrade cannot read its groups, so each would wait for the other.
For tables, the restore notes the shapes under the folder's lock, and only if no upgrade is under way. Another folder [does not learn them at all](a-tables-shape-is-known-to-one-folder.md).

**Dropped for them.** The folder's lock for a whole restore: it does not reach other folders, and would keep `up` and `replace` from mending a host meanwhile.
Beginning before the first look at the data: each ordinary refusal would then leave an upgrade under way.

**A wrong guess.** That the race for tables lasts until the first host changes. From the same folder, a restore already saw the new shape once the upgrade had stored its version.

**Cost.** Two more rounds of `status`. Such a restore needs the admin port of each group's leader, and must be run again after any upgrade that comes meanwhile.
With alarms or messages it also needs those of most hosts of group 0, and no longer goes on in the last moments of an upgrade from 0.4.0. An upgrade that drops an op reads the data once more, unless it is rolling and lowers the level.
An independent tester (a model) found two more. While a reversal cannot finish because a machine is down, a file with alarms is refused. And a local `--stop` that is killed in its second look stays under way until it is run again.

**Data.** The file is unharmed. Restore it into a new cluster of the design that knows its ops.

**Tests.** `TestARestoreDoesNotEndIfAnUpgradeHasComeSinceItsCheck`, `TestAFolderThatMissedAnUpgradeLearnsWhatTheDataMeans`, `TestAnUpgradeThatDropsAnOpMissesNoRestore`, `TestAnUpgradeThatAddsATableMissesNoRestore`, `TestOnlyARestoreThatHasLoadedNothingYieldsToAnUpgradeThatHasBegun`.
