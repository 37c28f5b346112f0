# An acknowledged failure came back when a standby took over

**Found by** an independent tester (a model) of the checker.

**How it showed.** After `acknowledge`, the checker's machine stopped. Its standby failed the same event, and checked nothing more.

**Cause.** Only the machine that was checking had fetched the checkpoints after the failure. Any other begins before it.

**Fix.** A checker whose worker fails at or before the acknowledged clock skips ahead too. It does so once for each takeover, so a failure that no checkpoint lies beyond still shows, and the worker does not loop.

**Cost.** What lies between the marks and the hosts' last checkpoints is one more gap, in a verdict that is `gaps` already.

**Test.** `TestAnAcknowledgedFailureStaysSoAtATakeover`, which also requires that a later failure is found.
