# Reads of large values that a new leader has not seen stall its other clients

**Found by** a model, while [sharing a host fairly](one-client.md). **Still open.**

**How it showed.** After a restart, 3,000 new connections each read 1 MB. Another client's small read then took up to 527, 579 and 612 ms, on a busy machine.
With values that had passed through before, it was 14 and 32 ms, but 509 and 662 ms in two more bursts. The leader had just moved before one of those, and may have before the other.
In one burst the host gave up its lead, "since clients do not reach it", and the other client's connection closed. One more run lost that connection too. That was not looked into.

**Cause.** The gateway learns a value's size only when it passes through, so it admits such reads as small.

**Why it is open.** Charging every unknown read as large makes the small one wait just the same. The node would have to tell the gateway the sizes that it holds. That was not tried.

**Test.** `TestReadsOfALargeValueThatHasNotBeenSeenArePaced` in `gateway/redis` is expected to fail.
