# A failed machine that returned for a moment voided four seals

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** Three hosts were sealed when one that had lost power came up for two seconds. With the fourth, the group stayed down.

**Cause.** A host decided on the first three answers, whether or not they could vouch.

**Fix.** It waits while the silent could still make the seal count. After a second it goes on without them if a referee says that it serves each group, so that a dead machine keeps no host from catching up.

**Test.** `TestNeitherARefusedTrustNorAFlappingHostCostsTheSeals` and `TestEveryVerdictOnASeal`.

**Wrong guess.** The first version also waited beside a referee that knew of a later start, and let three others outweigh it. That is proof, and now decides.
