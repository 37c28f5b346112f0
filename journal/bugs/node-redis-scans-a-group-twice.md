# node-redis scanned a group twice after a failover

**Found by** an independent tester (a model) of the clients.

**How it showed.** The leader of a group was killed after `scanIterator` of 6.4 had finished that group. The scan gave 396 keys, of which 300 were different.

**Cause.** From 6.2, node-redis keeps the addresses that it has finished, and takes the next from its latest map. To the new leader, that looks like the start of any scan.

**Fix.** Those releases get an error for `SCAN` that names the proxy. Their `DBSIZE` uses one map, and is answered.

**Test.** `TestALibraryThatScansAcrossMapsIsSentToTheProxy`.

**Cost.** They list keys only through the proxy, also in a program that asks each master by itself.
