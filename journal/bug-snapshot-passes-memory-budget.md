# A snapshot took a follower past its memory budget

Found by an independent tester (a model). A follower with 128 MiB took a table of 286 MiB.

**Cause.** `OnPiece` never looked at the pressure.

**Fix.** With full memory the node leaves a piece's bucket, and asks again at the next beat. It still takes the changes, so deleting keys lets it go on.
It does take the last sixth of the buckets, which fits in the last quarter of the budget. Otherwise a store that is just full could not replace a disk.

**Test.** `TestASnapshotWaitsForRoom` in `cluster`.

**Cost.** While it waits, the leader sends a piece in vain at each beat.
