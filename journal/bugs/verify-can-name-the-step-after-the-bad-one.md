# `verify` can name the step after the first bad one

**Found by** the model that designed [the recording](../trace-checker.md). It is **open.** The verdict is still `fail`.

**How it shows.** Once in 65,536 times, a step that the design does not allow passes, and the node's next step is named.

**Cause.** A step's record has 16 bits of a chained digest of 64. If those agree by chance, the rest differs, and that shows in the next record.

**Not tried.** More bits, which change the format and lengthen every step's record. They would make it rarer.

**Test.** `TestABadStepIsNamedThoughItsDigestEndsAlike` in `trace/verify` is expected to fail. It searches for a wrong value with the same 16 bits.
