# Money moves after a restore has ended

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** With no writer, two balances that are read just after `restore` add up to 40 in place of 100. Nothing is lost.

**Cause.** A group serves once the file's messages have run. Those that they send run later.

**Fix.** If the file has messages, `restore` ends only once two rounds over all groups show the same routes, with every parcel run.
The cluster serves by then, so clients can keep messages under way for ever. The tool then stops waiting after `--timeout`, and says so.

**Test.** `TestARestoreEndsOnceItsMessagesHaveComeToRest`.
