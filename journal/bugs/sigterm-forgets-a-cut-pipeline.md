# An orderly restart of the proxy let a long pipeline run twice

**Found by** an independent reviewer (a model), as a gap in [the guard against redis-py's resends](redis-py-resends-a-pipeline-at-its-timeout.md). 0.5.0 has no such guard.

**How it showed.** A pipeline of 1,000,000 `INCR`s outlasted its `socket_timeout`. After SIGTERM and a new proxy, its resend made 179,127 to 375,480 increments too many, in 3 of 3 runs.

**Cause.** A proxy took over the first writes of long pipelines only from one that had died or stood still. One that ended in order removed them.

**Fix.** It also reads those of a live predecessor. One that ends within a minute of a cut leaves them behind, without its other writes.

**Test.** `TestALongPipelineOfAProxyThatStopsInOrderDoesNotRunAgainAtTheNext`.

**Cost.** For a minute, the next proxy refuses a long pipeline that begins as one did that was under way at the restart, also if that one ended well.
