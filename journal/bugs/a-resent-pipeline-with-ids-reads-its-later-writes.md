# A resent pipeline read its own later write

**Found by** an independent tester (a model) of the clients.

**How it showed.** On a strict cluster, go-redis sent `GET k` and then `INCR k` with an id. The leader was killed, and both gave 149. So "read the balance, then debit it" gave the new balance as the old one.

**Cause.** The library sent the whole pipeline again. The write repeated its first reply, but the read ran anew.

**Fix.** Unless `strict_writes=false`, go-redis and redis-py get an error for a write behind their pipeline's read of its slot, or of its payee's. That happens without any fault, so an application finds out at once.
At first only unanswered reads counted, and a second tester (a model) passed that with 70 commands between. Reads are now kept while more bytes wait.

| Other way | Why not |
| --- | --- |
| Fail the read only if the write turns out to be a repeat | Its reply does not say so. And an application that sends the same words again would never get its read. |
| Fail such reads only for a while after an election | Connections also break without one. |
| Refuse ioredis too | All its callers share a connection, and a node cannot tell their calls from a pipeline. Any two that met at a key would fail. |

**Tests.** `TestAPipelinesReadIsRememberedUntilItsLastPiece` and `TestALibraryThatResendsPipelinesGetsNoWriteBehindAReadOfItsSlot`. `TestIORedisResendsNoReadBehindALaterWrite` is expected to fail.

**Cost.** Such pipelines go through the proxy, or in two parts, also if the read and the write are for different keys of one slot. The callers that go-redis's automatic pipelining puts together are [refused so too](autopipeline-gets-writes-refused.md).
At first the refusal [denied an earlier attempt](a-refused-resend-denies-a-write-that-ran.md).

**Still open** for other libraries that resend, with `strict_writes=false`, after a kill of the proxy, and for a pipeline that the network cuts exactly between two commands.
