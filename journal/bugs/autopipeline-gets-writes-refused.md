# A node refuses some writes of go-redis's `AutoPipeline`

**Found by** an independent tester (a model) of the clients, who had 13 to 23% refused with no fault. It came with [the refusal of a write behind its pipeline's read](a-resent-pipeline-with-ids-reads-its-later-writes.md).

**How it shows.** 32 callers each read or wrote a random key, directly and with ids. With 20 keys, 4,770 of 18,126 writes were refused. With 1,000 keys, 74 of 9,711.

**Cause.** The library puts one caller's write behind another's read of that key. A resend would do those two no harm, since their calls overlap.

**Why a node cannot tell.** With go-redis 9.24, all that a client sent was recorded twice: for one caller's `Pipeline` of `GET k` and `FCALL once`, and for two callers of `AutoPipeline` with one command each.
The greetings and the commands had the same bytes, in the same pieces. So a node runs both or neither. If it runs both, a resend of the first must fail its read, and the node must know that before it answers the read.

| Way | Why not |
| --- | --- |
| Run the write, ask `FCALL outcome` between the two, and fail the read if the id is known | The read's reply must wait for all that may follow it, and nothing marks a pipeline's end. A resend that is cut between two commands, or is longer than a connection's bounds, gets the wrong read. Today such a program fails at its first try, and is mended. It would then work until a failover. |
| Answer the write with `ASK`, so that the library sends it apart | To keep their order, the group's later commands must go back too. Each further write behind a read then takes another round, and go-redis stops after four. |
| Go by the key, and not by its slot | These callers meet at one key. And a command that was added to the store may write any key of its slot. |
| Exempt go-redis, as ioredis is | Its pipelines would read their later writes again. A wrong balance is worse than a refusal. |

None was built.

**What helps.** The refusal is [now `outcome unknown`](a-refused-resend-denies-a-write-that-ran.md), so a caller that retries as the manual says gets its write through. The proxy refuses none.

**Test.** `TestGoRedisMayWriteBehindAnotherCallersRead` is expected to fail.
