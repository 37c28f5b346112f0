# Two libraries sent a long chain of transfers again

**Found by** an independent tester (a model) of [the fix that caused it](a-payees-order-fails-short-pipelines.md), on a real cluster. No release has it.

**How it showed.** With no fault, a pipeline had one `INCR`, and then thousands of transfers, each followed by a read of its payee. A go-redis that names no library applied the `INCR` four times, and redis-rb 4.8 with its defaults twice.

**Cause.** Each reply gave the waiting commands their time anew, without an end. go-redis times a pipeline whole, and the proxy knew that only by its name. redis-rb's write timed out, since the proxy read no faster than it answered.

**Fix.** A client that names no library gets no more time than go-redis. No client gets any while its queue is half full, so the proxy goes on reading within `--timeout`. Both scripts then left the counter at 1, in one run each.

**A third way,** which the same tester found next: such a chain outlasted the 21 s that the proxy allows after SIGTERM, and was cut and resent. A proxy that stops now gives no more time.

A reviewer (a model) saw in the code that a crowded proxy stops reading at a shorter queue. The limit now shrinks with that: `TestACrowdedProxyGivesALongChainOfTransfersNoMoreTime`.

**Dropped.** Going by whether the proxy has stopped reading. That changes with each reply, so some would still have restarted the time.

**Cost.** The rest of such a pipeline gets errors.

**Left.** A named library's shared connection that sends such pairs faster than they run builds a queue, in which the tester's unrelated `GET` waited 40 s. That was before the limit on the queue.
One limit of 2 s for all clients would be simpler, but fails 1,000 pairs on a busy machine.

**Tests.** `TestAChainOfTransfersEndsInTimeForAClientThatNamesNoLibrary`, `TestAChainOfTransfersThatFillsTheQueueIsReadInTime`, `TestAProxyThatStopsEndsAChainOfTransfersInTime`.
