# An unreadable sector in `run/` kept a host with a whole log down

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** The host stopped at each start with an input/output error, though it started when that sector held noise.

**Cause.** Only the log and the receipt were read by the routine that takes such a sector for noise.

**Fix.** The receipt's seal and all files of `freshness` now are.

**Test.** `TestAFileThatCannotBeReadIsNoise`, and the tester's disk on FUSE.
