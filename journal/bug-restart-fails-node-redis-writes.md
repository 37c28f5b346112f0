# A rolling restart failed node-redis's writes

Found by an independent tester (a model) of the clients. About 50 writes failed with `DisconnectsClientError` in a restart, and all had taken effect.

**Cause.** With each new map, node-redis destroys its connections to what is no longer a master. A map changed the addresses of groups whose leaders had not moved, whenever their home host left it or returned.
It could also come before a replaced leader's last answers.

**Fix.** node-redis gets nodes' addresses only, so an address leaves its map only with its lead. And its map is sent 100 ms after it is made. By then the old leader has answered or
redirected what it had, and callers that were redirected wait for the map.

**Tests.** `TestSomeLibrariesAreNeverGivenAHostsAddress`, `TestSomeLibrariesGetAMapOnlyOnceItIsOld`.

**Figures.** Three restarts of 12 groups on three hosts of a busy machine:

| Client | Calls | Failed | Of those, applied |
| --- | --- | --- | --- |
| 6.4, 120 callers, eight restarts | 1,818,000 | 0 | 0 |
| 5.12, 120 callers | 1,113,000 | 0 | 0 |
| 6.4, new calls every millisecond | 97,000 | 36 | 0 |
| The same, before the fix | 95,000 | 23 | 2 |
| 4.7, 120 callers | 806,000 | 19 | 15 |

One of ten runs with a single group, at a load average near 80, had 120 unknown outcomes and 120 closed connections. Its logs were not kept; a stall of the machine would explain it.

**Left.** A new call goes to the old master until the map arrives, so one that is made in the last round trip fails, without effect. No answer can be in time for it.
node-redis 4 keeps hosts' addresses: it [does not recover](lifting-a-bar.md) from the close with which a node's address ends a bar. `TestNodeRedis4KeepsTheAddressOfALeaderThatStays` is expected to fail.

**Cost.** One connection for each group, and 100 ms for each map.
