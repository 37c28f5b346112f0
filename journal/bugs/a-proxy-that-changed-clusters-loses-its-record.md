# A proxy that has changed clusters doubles writes when it is killed

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** A proxy ran on while its cluster was restored from a backup at the same addresses, and served the new one. It was then killed and started again. ioredis, with its defaults, resent its open `INCR`s, and 20 of 20 counters passed their number of calls. If the proxy was restarted in order after the restore, none did. That is one run of each.

**Cause.** `recall` names the record of recent writes after a node's id, once, at the start. `adopt` takes another cluster and keeps that name. So the next proxy looks for another name, and suspects nothing.

**Fix.** `adopt` renames the record before it serves the new cluster. If that fails it does not serve it, and tries again. A proxy that is stopping keeps the name, since its successor watches that.

**Not chosen.** A name without the cluster. A killed proxy's record would then make suspects for any later cluster at that address.

**Tests.** `TestAProxyThatHasChangedClustersDoublesNoWriteWhenItIsKilled` and `TestAProxyThatHasChangedClustersServesAndLeavesNoRecord`.

**Cost.** None. A proxy that is killed before its cluster is replaced still tells nothing to one that starts after that.
