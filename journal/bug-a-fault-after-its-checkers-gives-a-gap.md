# A host's fault soon after its checker's gives a gap

**Found by** [runs on real machines](minority-gaps.md#on-real-machines). It is **open**: the last events of a host that no keeper hears are on no other machine.

**Test.** `TestAFaultOfAHostSoonAfterItsCheckersIsNoGap` in `trace/verify` is expected to fail.
