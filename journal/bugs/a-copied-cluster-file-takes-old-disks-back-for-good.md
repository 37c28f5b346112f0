# A copied cluster file took `old_disks` back for good

**Found by** an independent tester (a model) of the fixes after 0.5.0.

**How it showed.** `set old_disks=1` ran in one operator's folder, which then got `cluster.toml` from another after a rotation, as the manual says. A machine that was made from it kept `old_disks = 0`, and later lost a write together with one old disk.

**Cause.** The values are in `cluster.toml`, and their numbers in `bin/wanted.json`. The new machine had the latest numbers, so it had missed nothing.

**Fix.** A host that starts takes back its note of each change of `old_disks`, `strict_writes` or `repair_after` whose value its file lacks. It then gets the value from its peers, like any that it has missed.

**Dropped.** Numbers in `cluster.toml`: 0.5.0 could not read the file. Comparing values all the time: a machine that has just saved a `set` would go back to the value of one that has yet to.

**Test.** `TestACopiedClusterFileTakesNoSettingBack`.

**Cost.** Once `set` has given one of those three keys a value, an edit of one machine's file does not last, unless [it is safer](a-restart-takes-back-an-edit-that-raises-old-disks.md). Budgets may still differ by machine, so a copied file still takes those back.
