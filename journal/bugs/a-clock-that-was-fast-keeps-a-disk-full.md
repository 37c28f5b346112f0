# A clock that had been fast kept a disk full

**Found by** an independent tester (a model). With all data deleted, a write still got `OOM` after 70 s.

**Cause.** The log measured periods by its blocks' Lamport clock, which stands almost still while it is ahead of the time of day. So the checkpoint that would show the smaller state was never due.

**Fix.** The periods of checkpoints and segments are measured by the loop's monotonic time, as of the last `Tick`.

**Test.** `TestASlowLogGetsCloseCheckpointsAndAFastOneDoesNot` in `wal` now passes its time through `Tick`, with the blocks' clock standing still. Its limits are unchanged.

**Cost.** Those periods are now only as fine as a tick: 20 ms under load.

**Since then.** 26308bcd replaced that test by `TestASlowLogGetsCheckpointsAsCloseAsItsRecoveryNeeds`.
