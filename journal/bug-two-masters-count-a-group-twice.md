# A map with two nodes of one group can count it twice

Found by a reading of the code (by a model) while [guarding edited maps](patched-maps.md). It is **not fixed**.

**How it showed.** redis-py 4.6.0 read one key while the lead of a group was away from its first node. The lead came back. The client then asked each of its masters for `DBSIZE`, the lead moved again between the two, and it counted 300 keys as 600.
With the same steps, 7.4.0 had one master and got `CLUSTERDOWN`.

**Cause.** After a `MOVED` between nodes, redis-py 4 has both as masters until it reloads its map. One refuses `DBSIZE` and `SCAN`, which makes it reload, unless the lead passes from the first to the second between the two requests.
Each answer is right when it is given. By their source, ioredis has two masters for the round trip of its reload, and a later redis-py if the lead has visited three nodes.

**Why no fix fits the ports of a cluster.** Each of the two requests is a `DBSIZE` to a node that leads, on a connection that may be new and has given no name. `redis-cli DBSIZE` is the same bytes, and must be answered.
So the edited map must hold some other address that refuses. Every address in the cluster file answers for some group at some time, so that is a port which no firewall has been told of.

| Way | Result |
| --- | --- |
| Redirect by way of the stand-in between nodes too | Built. The same steps then gave `CLUSTERDOWN` in place of 600. But it sends `redis-cli -c` and every client written by hand to a random port at each change of leader, in every layout. Behind a firewall they could follow none. Removed. |
| The same, only for machines that have asked for a map as redis-py 4 does | Not built. Hosts would have to tell each other and remember it across restarts, and behind a firewall that client would hang at each failover. |
| Give redis-py 4 one more master, which refuses once any lead has moved | Not built. Behind a firewall none of its sums would work. |
| A new leader refuses these commands for a while | Not built. It only narrows the window, and fails `redis-cli` after each election. |

A stand-in with a fixed port in the cluster file would make the first way fit. That changes the ports of every host, and was not tried.

**Test.** `TestAMapWithTwoNodesOfAGroupCountsItOnce`, which is expected to fail.
