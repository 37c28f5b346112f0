# go-redis sent a long pipeline again through the proxy

Known since [the proxy was designed](../proxy.md).

**How it showed.** go-redis 9.24, with its defaults and no fault, sent one pipeline of 1,500,000 `INCR`s on a busy machine. After 22 s each had the error `i/o timeout`, and the key had 3,175,198.

**Cause.** That library has one timeout for writing a whole pipeline, and one for reading it. At either it sends all again. The proxy answered each command in time, but counted from when it read that command.

**A wrong guess.** Counting from a pipeline's first byte had been ruled out, since a connection that many callers share would run out of time. But go-redis names itself, and gives a connection one pipeline at a time. With their defaults, the other tested libraries have no such timeout, or resend no write.

**Fix.** For go-redis, a pipeline begins with the bytes that come when nothing is owed. If it has a write that a resend would repeat, then what the proxy reads of it after 2 s is refused.
The library reads nothing until it has written all, so the proxy keeps one byte for each refusal, and writes the errors once the client is silent. The same run then took 3.5 s: 353,284 writes were confirmed, the rest refused, and the key had 353,284.

**Not built.** Knowing a resend by its first bytes. Another caller's pipeline can begin with the same. [redis-py's is known so](redis-py-resends-a-pipeline-at-its-timeout.md), since its timeout is not.

**Tests.** `TestAPipelineThatGoRedisWouldResendEndsInTime`, `TestAPipelineThatHasOverrunIsReadThoughItsRepliesAreNot` and `TestOtherPipelinesMayTakeAnyTime`.

**Cost.** Such a pipeline that took between 2 and 5 s used to pass, and is now refused in part. Split it, or raise `--timeout` and the library's.

**Limit.** The count starts again if the cluster has answered everything while the client pauses exactly between two commands. A pipeline of over 8 million further commands waits for room.
