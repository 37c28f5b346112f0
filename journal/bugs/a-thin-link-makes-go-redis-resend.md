# go-redis resends a pipeline whose replies take over 5 s to arrive

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** go-redis, with its defaults and no fault, reached the proxy through a relay of 100 Mbit/s. It sent one `INCR` and 100 `GET`s of 1 MB. After 20 s it returned a timeout, and the key had 4, in 2 of 2 runs. Without the limit on the rate it had 1 in both.

**Cause.** [The limit on its pipelines](a-long-pipeline-is-resent-through-the-proxy.md) bounds when the proxy reads a command, and not when the reply arrives. The library has one timeout for reading all replies. A client that is behind with them even has its `--timeout` stand still.

**Tried.** Suspecting the writes of a go-redis that hangs up while it is held up, 2 s or more into a pipeline with a write, as [after a short stall](a-short-stall-of-the-proxy-doubles-a-write.md). The tester's case then left the key at 1.
But 2 replies of 1 MB through a relay of 2 Mbit/s still left it at 4. That is one run of each. Replies that fit in the sockets' buffers look delivered, and the proxy then sees no more than of [a paused application](a-paused-application-doubles-a-write.md).
It was not kept: it helps only if more than those buffers is left at the timeout, and a job that is interrupted would stop its counters for 15 s.

**Not built.** Replacing large replies by errors after 2 s. Those that have been written cannot be taken back, and the cluster can answer all long before.

**Still open.** Run the proxy on the application's machine, and keep writes without ids out of such pipelines.

**Test.** `TestAPipelineWhoseRepliesOutlastGoRedisDoublesNoWrite` is expected to fail.
