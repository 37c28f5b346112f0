# A map with two nodes of one group can count it twice

Found by a reading of the code (by a model) while [guarding edited maps](patched-maps.md). It has not been seen with a real client, and it is **not fixed**.

**Cause.** After a `MOVED` between nodes, redis-py 4 and ioredis have both as masters until they reload their maps. One refuses `DBSIZE` and `SCAN`, unless the lead passes
from the first to the second between the two requests. Each answer is then right when it is given, and neither node knows of the other request.

| Way | Why not |
| --- | --- |
| Go by the stand-in between nodes too | redis-py 4 gives no name, so `redis-cli` and every client written by hand would be sent to a random port at each redirect. |
| A new leader refuses these commands for a while | It only narrows the window, and fails every client's sum after each election. |

Neither was built. **Test.** `TestAMapWithTwoNodesOfAGroupCountsItOnce`, which is expected to fail.
