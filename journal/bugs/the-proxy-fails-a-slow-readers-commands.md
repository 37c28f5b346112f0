# The proxy failed a slow reader's commands

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** 15 of 65 commands timed out, though their group was never asked.

**Cause.** A request's time ran while it waited for its own client to read.

**Fix.** It stands still, unless the client has gone.

**Test.** `TestASlowReaderOnlyWaits`.
