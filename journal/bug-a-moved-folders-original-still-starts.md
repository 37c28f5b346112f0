# The original of a moved folder still starts

**Found by** an independent tester (a model) of the fix for [copies of a whole folder](bug-an-old-disk-looks-like-a-power-cut.md). **Open.**

**How it showed.** A cluster's folder was copied to another disk without its receipts, as the manual then said, and ran there. After a reboot the original was started. `tickets` gave ticket 2 again, and `verify` passed.

**Cause.** The original is untouched, down to its files' births, and the reboot has taken the witness. It is the same as a folder that was never copied, so no rule on it can tell.

**Rejected.** That the copy spoil the original's receipt when it starts: the original may be unmounted or on another machine, and a trial of a backup would stop the real cluster.
A record outside the folder has no place that is sure to outlive a reboot, as in a container.

**Meanwhile.** The manual's procedure deletes the original before the receipts.

**Test.** `TestAFolderThatWasMovedDoesNotStartInItsOldPlace` in `wal` is expected to fail.
