# The proxy took go-redis's full-duplex stream for one long pipeline

**Found by** an independent tester (a model) of the clients, before any release had it.

**How it showed.** With the experimental `FullDuplex` and no fault, 20,840 of 83,000 calls got `its pipeline took too long`.

**Cause.** [The limit on a pipeline's time](a-long-pipeline-is-resent-through-the-proxy.md) began again only when nothing was owed. Callers that share a connection are always owed something.

**Fix.** It also begins again after a piece of under 2 KiB that ends with a command. The library writes a pipeline through a larger buffer, so only its last piece is such.

**Test.** `TestAStreamOfCallsThatIsNeverAtRestIsNoPipeline`.

**Limit.** A stream that has no short piece for 2 s is still refused. A network that cuts a pipeline at two commands' ends, under 2 KiB apart, restarts its time.
