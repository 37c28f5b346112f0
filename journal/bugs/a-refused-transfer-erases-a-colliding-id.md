# A refused transfer erased a colliding id

**Found by** an independent tester (a model) of the fixes.

**How it showed.** Two ids were chosen to have one place. A transfer with the second got `TRYAGAIN`, and a repeat of the first then paid again: 200 for 100.

**Cause.** [The fix for chosen ids](chosen-ids-confirm-a-transfer-that-never-runs.md) gave the second a spare place, but a transfer that may be tried again still dropped the usual one.

**Fix.** `DropId` asks `PlaceOf`, as every other use of an id does.

**Test.** `TestTheCornersOfIdsAndTransfers`.
