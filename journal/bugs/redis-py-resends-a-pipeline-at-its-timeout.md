# redis-py's asyncio client sent a long pipeline four times through the proxy

**Found by** an independent tester (a model) of the clients. The proxy of 0.5.0 does it too.

**How it showed.** With `socket_timeout=2` and no fault, a pipeline of 1,000,000 `INCR`s made 2,187,094 too many.

**Cause.** That client has one timeout for writing a whole pipeline, and then sends it again, three times. Only [go-redis's pipelines](a-long-pipeline-is-resent-through-the-proxy.md) had a limit.

**Fix.** The resend comes on a new connection. If redis-py's first write on one equals the first of a long pipeline that is under way, or was cut in the last minute, its writes get `outcome unknown` until it falls silent.
The tester's script then gave no surplus, with timeouts of 2 s and of 1 s. Without a timeout, 400,000 increments ran as before.

| Other way | Why not |
| --- | --- |
| Cut its pipelines at 2 s too | The timeout may be shorter. And by default it has none, so right pipelines would be refused. |
| Suspect the writes of a client that hangs up | asyncio sends what it has buffered before it closes, so the resend can come first. |

**Tests.** `TestAPipelineThatRedisPyResendsAtItsOwnTimeoutDoesNotRunAgain` and `TestOtherWritesRunBesideALongPipelineOfRedisPy`.

**Cost.** Another caller of redis-py is refused so too, if it opens a connection meanwhile and begins [a long pipeline](a-batch-job-gets-other-clients-writes-refused.md) with the same write. Its next pipeline runs.

**Still open.** [A pause between two commands](a-killed-proxy-forgets-a-long-pipeline.md) can pass for the pipeline's end.
