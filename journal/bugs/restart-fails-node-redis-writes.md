# A rolling restart failed node-redis's writes

Found by an independent tester (a model) of the clients. About 50 writes failed with `DisconnectsClientError` in a restart, and all had taken effect.

**Cause.** With each new map, node-redis destroys its connections to what is no longer a master. A map changed the addresses of groups whose leaders had not moved, whenever their home host left it or returned.
It could also come before a replaced leader's last answers.

**Fix.** node-redis gets nodes' addresses only, so an address leaves its map only with its lead. And its map is sent 100 ms after it is made. By then the old leader has answered or
redirected what it had, and callers that were redirected wait for the map.
Version 4 [does not recover](../lifting-a-bar.md) from the close with which a node's address ends a bar, so there it gets `ASK`, as at a host's.

**Tests.** `TestSomeLibrariesAreNeverGivenAHostsAddress`, `TestSomeLibrariesGetAMapOnlyOnceItIsOld`, `TestNodeRedis4KeepsTheAddressOfALeaderThatStays` and `TestNodeRedis4KeepsItsConnectionToANodeThatLeadsAgain`, which failed without the fix.

**Figures.** Three restarts of 12 groups on three hosts of a busy machine:

| Client | Calls | Failed | Of those, applied |
| --- | --- | --- | --- |
| 6.4, 120 callers, eight restarts | 1,818,000 | 0 | 0 |
| 5.12, 120 callers | 1,113,000 | 0 | 0 |
| 6.4, new calls every millisecond | 97,000 | 36 | 0 |
| The same, before the fix | 95,000 | 23 | 2 |
| 4.7, 120 callers, eight restarts | 608,000 | 0 | 0 |
| The same, with hosts' addresses | 676,000 | 19 | 15 |
| 4.7, new calls every millisecond, four restarts | 18,000 | 4 | 0 |

One of ten runs with a single group, at a load average near 80, had 120 unknown outcomes and 120 closed connections. Its logs were not kept; a stall of the machine would explain it.

**Left.** A new call goes to the old master until the map arrives, so one that is made in the last round trip fails, without effect. No answer can be in time for it.
`TestNodeRedisKeepsTheAddressOfACallThatHasNoReply` is expected to fail.

| Way | Result |
| --- | --- |
| Keep the former leader in the map, as a master with no slot | Built. 6.4 then had no failure in 23,000 calls at one a millisecond, where it had 5 in 17,000. But no call goes there, so nothing makes it reload: it kept 24 masters for 12 groups, and every later `DBSIZE` failed. Removed. |
| Let such a master answer 0 | Not built. A sum that began with the older map would miss the group. |
| Hold a redirect back, to force a second reload | Not built. Maps are asked for on new connections, so a node cannot tell whose second map it is. |
| Pass calls on to the leader | Not built. The client destroys the connection whatever its calls are waiting for. |

**Cost.** One connection for each group, and 100 ms for each map.
