# redis-py's resend runs again if the pipeline's first write came by itself

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** redis-py 7.4, with `socket_timeout=2` and no fault, sent one `INCR` and 700 `MGET`s of 2,000 keys. Its write timed out behind 32 MiB of unread replies, and it sent all again. With the client and the proxy on one core, the counter ended at 2 to 4 in 6 of 6 runs. On three busy cores it did in 2 of 5, and on idle ones in 0 of 10. With 3 KiB of `GET`s just behind the `INCR`, it ended at 1 in 7 of 7 on one core.

**Cause.** The library sends what it has before a large command, so the `INCR` leaves alone. If the proxy reads it so, `hearMore` takes the next bytes for a new pipeline and forgets the first write, even while its reply is owed. [The guard](redis-py-resends-a-pipeline-at-its-timeout.md) goes by that write. It allows for a lone first write only in the resend.

**Fix.** redis-py reads all replies before it sends again, so its pipeline now goes on while any is owed or unsent.
That alone leaves a write that is answered before the rest comes. The proxy cannot tell it from a call of its own, so it keeps it as a second candidate, until a pause of 0.1 s or the next short piece.

**Tests.** `TestAPipelineOfRedisPyWhoseFirstWriteCameByItselfDoesNotRunAgain`. Against needless refusals: `TestAWriteThatWasDoneBeforeALongPipelineIsNotItsFirst` and `TestAShortCallMayRepeatTheWriteJustBeforeALongPipeline`.

**Cost.** If a client's call comes just before its long pipeline, [the guard's costs](a-batch-job-gets-other-clients-writes-refused.md) apply to that call's write too: as a new connection's first, it waits 0.1 s, or is refused among 2 KiB.
Such a pipeline can take two of the 64 places that the next proxy reads.

**Limit.** [A longer pause](a-killed-proxy-forgets-a-long-pipeline.md) after all replies still passes for the pipeline's end. So does a second short piece that comes after all replies, and is answered before the next.
