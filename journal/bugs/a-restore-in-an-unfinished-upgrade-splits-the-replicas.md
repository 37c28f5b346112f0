# A restore in an unfinished upgrade splits the replicas

**Found by** an independent tester (a model) of restores, on five machines.

**How it shows.** A cluster is upgraded while one machine is off, so its level stays. A file with alarms of the new version's op is restored. The upgraded replicas pay 100, and the last one drops the alarms.

**Cause.** `restore` judged the file by all that one host's version knows, not by the level that the groups use.

**Fix.** It exits with 3 for a file with alarms or messages while any node runs another version, or has yet to reach its version's level. That also covers an op which no level stands for, and messages below level 56.

**Tests.** `TestAlarmsAreNotRestoredDuringAnUpgrade`, and the end of `TestAFolderThatMissedAnUpgradeLearnsWhatTheDataMeans`.
