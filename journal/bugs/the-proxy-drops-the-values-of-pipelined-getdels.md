# The proxy dropped the values of pipelined `GETDEL`s

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** 51 of 180 values were deleted and never delivered.

**Cause.** Only reads were paced by their replies, and any large reply past the bound was dropped.

**Fix.** Writes are paced too, and their replies are always kept.

After small replies, up to 4,096 writes can still be under way when the first large one comes, and the proxy then holds them all.

**Test.** `TestASlowReaderOnlyWaits`.
