# A restore that outlived the secret exited with 2

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it showed.** A restore ran in a folder that is no machine's. A machine died, and a repair or `resize --remove` renewed the secret. The restore exited with 2: `only instep restore may send this, from a folder with the cluster's secret`.
That code says that nothing was loaded. But a third of the keys were, and no group served until the same command was run again. The restore was paused meanwhile, in place of a file that takes longer than `repair_after`.

**Cause.** Only a call at an admin port fetches a later secret, and a restore makes none while it loads. And the exit code went by the kind of error, so any other refusal after the claim gave 2 as well.

**Fix.** From its first claim on, every failure of a restore gives 3, unless it has withdrawn its claims and no group has keys of the file.
After a refusal it asks the hosts a question, and if that has brought a later secret, it makes another attempt, which goes on where the last one ended.

**Dropped.** Fetching the secret whenever the login is refused. Hosts of earlier releases refuse it on every connection.

**Cost.** A refusal that will last also gives 3, with its reason. A refused restore takes one more round of `status`.

**Tests.** `TestARefusedRestoreAsksToBeRunAgainUnlessItHasLeftNothing`, `TestARestoreGoesOnWithALaterSecret`.
