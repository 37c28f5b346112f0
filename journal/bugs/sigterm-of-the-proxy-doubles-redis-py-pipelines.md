# SIGTERM of the proxy made redis-py apply pipelines twice

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** In two restarts, five pipelines applied 8,366 writes twice.

**Cause.** The proxy took 100 ms of silence for a pipeline's end, even within a command, and closed. redis-py then resends all of it.

**Fix.** A connection stays until 5 s after its last write, and while it is within a command. Its new commands get `not run`.

The protocol does not mark a pipeline's end, so some bound is needed, and the manual states it. Going by the size of the last piece would miss clients that write each command by itself.

**Cost.** A client that has just written gets errors for up to 5 s before it reconnects, where it was 0.1 to 3 s.

**Test.** `TestAProxyThatStopsCutsNoPipelineThatHasWritten`.
