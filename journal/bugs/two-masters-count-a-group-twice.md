# A map with two nodes of one group can count it twice

Found by a reading of the code (by a model) while [guarding edited maps](../patched-maps.md). No node can prevent it.

**How it showed.** redis-py 4.6.0 read one key while the lead of a group was away from its first node. The lead came back. The client then asked each of its masters for `DBSIZE`, the lead moved again between the two, and it counted 300 keys as 600.
With the same steps, 7.4.0 had one master and got `CLUSTERDOWN`.

**Cause.** After a `MOVED` between nodes, redis-py 4 has both as masters until it reloads its map. One refuses `DBSIZE` and `SCAN`, which makes it reload, unless the lead passes from the first to the second between the two requests.
Each answer is right when it is given. By their source, ioredis has two masters for the round trip of its reload, and a later redis-py if it is sent to a node that its map lacks.

**Why no fix fits.** Each of the two requests is a `DBSIZE` to a node that leads, on a connection that may be new and has given no name. `redis-cli DBSIZE` is the same bytes, and must be answered.
So the edited map must hold some other address that refuses. Every node's and host's address answers for some group at some time, so each nameless client would have to be sent to one that is in no map.

| Way | Result |
| --- | --- |
| Redirect by way of the stand-in between nodes too | Built. The same steps then gave `CLUSTERDOWN` in place of 600. But it sends `redis-cli -c` and every client written by hand to a random port at each change of leader, in every layout. Behind a firewall they could follow none. Removed. |
| The same, only for machines that have asked for a map as redis-py 4 does | Not built. Hosts would have to tell each other and remember it across restarts, and behind a firewall that client would hang at each failover. |
| Give redis-py 4 one more master, which refuses once any lead has moved | Not built. Behind a firewall none of its sums would work. |
| A new leader refuses these commands for a while | Not built. It only narrows the window, and fails `redis-cli` after each election. |
| Give each host a stand-in with a planned port in the cluster file, and redirect between nodes by way of the leader's | Built, and removed. See below. |
| Refuse the first count on a connection that has seen its node lose the lead | Not built. The count can come on a new connection: from a pool, after a restart, or after a bar has closed the old one. It would also refuse right maps. |

**The planned port.** It mended the case: with the same steps, 4.6.0 got `CLUSTERDOWN` in place of 600, and `redis-cli -c` followed both hops and could then count. But a client that follows a redirect only to a member of the cluster could follow none.
The audit's client is one: `TestRollingUpgrade` read nothing from a group for a minute. By their source, so are older releases of Lettuce, which give no name either, and by default never reload their map. Lettuce was not run.
That trades a rare wrong sum for an outage at each change of leader. Listing the port in `CLUSTER NODES` might satisfy Lettuce, but could not be tested. Neither way helps ioredis, or a cluster whose ports are already planned.

**Fix.** [The proxy](../proxy.md) gives the library one address that never fails over, and does the routing itself. `TestEachGroupIsCountedAndScannedOnceWhileTheLeadMoves` requires the right result through it.

**Refusal.** A direct client that can miscount gets an error that names the proxy, in place of `SCAN`, `DBSIZE` and other commands that cover all groups (`TestAClientThatMayMiscountIsSentToTheProxy`).
That is ioredis on every cluster, since it says its name. With `strict_writes=true` it is also redis-py, and every client that has neither named a library nor said `CLIENT NO-RESEND ON`. Hosts say that to each other (`TestAStrictClusterCountsForARelay`).

**Cost.** ioredis lists keys only through the proxy. So does `redis-cli` on a strict cluster, where a count can also be refused while a host of 0.5.0 relays it.

**A redis-py that gives its name** is now redirected by way of the stand-in between nodes too, as it was between hosts. The first row's objections are to clients without a name, but for the firewall.
Its map then also has the stand-in, which refuses. Mock nodes, each of which counted as if it led, sent 5.2.1 and 7.4.0 to a node that their map had left out, as ours does a dead one. They counted 600 after a direct redirect, and 300 by way of a stand-in.
The earlier guess, a lead that visits three nodes, was wrong: five releases from 5.2.1 to 7.4.0 kept one master through that. The count was not staged on a real cluster. `TestARedirectAddsNoHostToAMapThatCanStillBeCounted` failed without the change.
It costs a hop, and behind a firewall a connection that fails. A node that stops redirects directly, since its stand-in ends with it.

**Still open** without `strict_writes=true`, for a redis-py that gives no name. Version 4 sends the same bytes as `redis-cli`, so neither a refusal nor a detour can be for it alone.
`TestAMapWithTwoNodesOfAGroupDoesNotCountItTwice` is expected to fail.
