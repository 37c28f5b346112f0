# After a refused transaction, Predis got other keys' values

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** Each later `GET` gave the reply of the one before.

**Cause.** Each command after `MULTI` got an error, and Predis stops reading at the first.

**Fix.** They get `QUEUED`, and only `EXEC` fails. None runs.

**Test.** `TestATransactionIsGivenUpAsRedisDoesIt`, and `TestReplies` of the proxy.
