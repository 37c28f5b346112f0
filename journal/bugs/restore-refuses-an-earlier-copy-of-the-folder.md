# `restore` refuses a copy of the folder from before an upgrade

**Found by** an independent tester (a model) of the fixes.

**How it shows.** A file with one id, restored from a copy that was made before the last upgrade, gets "this folder does not know the design that the cluster runs". The tool of 0.5.0 restored it.
A backup from such a copy had no `tables`, so its restore compared no shapes.

**Cause.** Both commands read the running design's sources from their own folder.

**Fix.** If that lacks them, they read them from the host that reports the design, into a temporary folder. If that fails too, the backup is still written, and [its restore asks for the design](a-file-without-shapes-is-read-in-any.md).

**Test.** `TestAFolderThatMissedAnUpgradeLearnsWhatTheDataMeans`.
