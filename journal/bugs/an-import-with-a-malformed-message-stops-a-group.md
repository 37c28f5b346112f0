# An import with a malformed message stops a group

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A file with right checksums has the text `INCRBY ann 5` as a message. Two nodes of three stop in the entry that loads it.

**Cause.** The check of the file only counted messages.

**Fix.** A message must pack an op and its own key. An alarm, which had the same fault, must have an op.

**Test.** `TestRecordsThatWouldStopANodeAreDamage`.
