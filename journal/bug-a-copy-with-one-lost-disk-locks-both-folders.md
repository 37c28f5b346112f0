# A copy of a folder with one lost disk locks both folders

**Found by** an independent tester (a model) of the fix for [a moved folder](bug-a-moved-folders-original-still-starts.md), which caused it. It is **open.**

**How it showed.** One host's data in a store's folder was lost, and the folder was copied. The copy refused that host. Its other hosts retired the original, so `up` failed in both. No data was lost.

**Cause.** `RequireHome` asks whether the copy's log has the block that the original's receipt names, though the original's own log lacks it. Each host retires its own note.

**Why it is open.** An original whose data is only unmounted or moved away also lacks that block. To skip the comparison then would let an old copy start. No fix was built.

**The way out** is `up --revive` in the copy, or to delete the original, as the manual says. With either, the store started and had its key.

**Test.** `TestACopyIsNotBehindAnOriginalThatHasLostTheSameData` in `ops/cluster`, which is expected to fail. It shows the one host's refusal.
