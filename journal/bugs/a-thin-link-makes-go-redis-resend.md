# go-redis resends a pipeline whose replies take over 5 s to arrive

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** go-redis, with its defaults and no fault, reached the proxy through a relay of 100 Mbit/s. It sent one `INCR` and 100 `GET`s of 1 MB. After 20 s it returned a timeout, and the key had 4, in 2 of 2 runs. Without the limit on the rate it had 1 in both.

**Cause.** [The limit on its pipelines](a-long-pipeline-is-resent-through-the-proxy.md) bounds when the proxy reads a command, and not when the reply arrives. The library has one timeout for reading all replies. A client that is behind with them even has its `--timeout` stand still.

**Still open.** Run the proxy on the application's machine, and keep writes without ids out of such pipelines.

**Test.** `TestAPipelineWhoseRepliesOutlastGoRedisDoublesNoWrite` is expected to fail.
