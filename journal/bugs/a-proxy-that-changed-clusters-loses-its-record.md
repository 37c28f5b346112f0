# A proxy that has changed clusters doubles writes when it is killed

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** A proxy ran on while its cluster was restored from a backup at the same addresses, and served the new one. It was then killed and started again. ioredis, with its defaults, resent its open `INCR`s, and 20 of 20 counters passed their number of calls. If the proxy was restarted in order after the restore, none did. That is one run of each.

**Cause.** `recall` names the record of recent writes after a node's id, once, at the start. `adopt` takes another cluster and keeps that name. So the next proxy looks for another name, and suspects nothing.

**Still open.** Restart the proxy after a restore.

**Test.** `TestAProxyThatHasChangedClustersDoublesNoWriteWhenItIsKilled` is expected to fail.
