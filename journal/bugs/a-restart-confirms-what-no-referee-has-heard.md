# After a restart, a host confirmed what no referee had heard of

**Found by** an independent tester (a model) of [the wait for referees](an-old-disk-loses-all-of-a-partition-unnoticed.md).

**How it showed.** The referees' disks hung, so a payment rightly got no reply. The host was killed, and started again. The client repeated the payment, which wrote nothing, and was confirmed. One old disk then lost it.

**Cause.** Only the end of a flush waited for the referees. Recovery takes the whole log for flushed, so a step that wrote nothing could answer from a flush that had never been heard.
[The model](../weighing-referees.md) has a flush after each boot that waits like any other, and so did not have the bug.

**Fix.** The nodes take no step until the boot's own flush has been heard. The status and the consent are those of any flush that waits.

**Dropped.** Holding only their outputs. A design may send early once it reads that a variable is flushed, and after a boot all are.

**Cost.** A start takes a round trip and a referee's flush more, which was not timed. A host that restarts without enough referees answers no read either.

**Test.** `TestAHostTakesNoStepUntilItsBootHasBeenHeard` in `host`.
