# A folder and its retired original are both refused if they change places

**Found by** an independent tester (a model) of the fix for [a moved folder](bug-a-moved-folders-original-still-starts.md), which caused it. It is **open.**

**How it showed.** The live copy and its retired original changed places, as two mounts may. `up` refused both. No data was lost.

**Cause.** The live folder's note leads to the retired one, whose note names its own path as its successor's. `followNotes` concludes that the successor is gone.

**Why it is open.** An old copy of the live folder has the same note, and also has the block that the retired folder's receipt names. To compare with that receipt would let it start. No fix was built.

**The way out** is to delete the live folder's note, which the refusal names. The retired one stays refused.

**Test.** `TestALiveFolderStartsAfterChangingPlacesWithItsOriginal` in `ops/cluster`, which is expected to fail. It also requires that the way out works.
