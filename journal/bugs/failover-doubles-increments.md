# With their defaults, go-redis and ioredis apply increments twice in a failover

Found by an independent tester (a model) of the clients. It was a known limit, and no node can prevent it. At one kill of a leader, 2 to 18 increments were applied twice, with no error.

**Cause.** The connection breaks after a write is committed, and the library sends it again. A plain write has no id.

**Why no server can serve both.** Take two runs. In each, the leader commits `INCR k`, hands the reply to its kernel, and its machine dies. In the first, the reply arrives, and the application calls `INCR k` again.
In the second it is lost, and the library resends. The survivors have the same state, and get the same bytes on a new connection. The first run needs 2, and the second 1.

| Way | Why not |
| --- | --- |
| Pass requests on, so that clients need not talk to the leader | They then talk to another process, whose death does the same. It also adds a hop to every request. |
| Give a repeated command the earlier reply | In the first run, a confirmed write is lost. |
| Answer it with `ERR outcome unknown` | No server knows which replies arrived, or when a resend will come. So it must refuse every write that equals a recent one of the old term, again and again, as a new caller cannot be told from the resender. A busy counter would be out of use for as long as a library may retry, which has no bound. |
| Get the library to send an id, or not to resend | It resends because no reply came, so no reply can stop it, and none changes its settings. |

None was built. What works is on the client's side: `ONCE`, or the settings in docs/store.md.


A pipeline of redis-py's asyncio client also [resends writes that were answered](a-lull-makes-asyncio-pipelines-lose-writes.md), which can undo later ones.

**Fix.** [The proxy](../proxy.md) gives the library one address that never fails over, and does the routing itself. `TestWritesWhoseRepliesAreLostApplyOnce` requires the right result through it, and `TestThroughTheProxyLibrariesApplyNothingTwiceOrOutOfOrder` runs the real libraries. A library that connects directly still does this, which docs/limits.md says.

**The default.** A new cluster has `strict_writes=libraries`: a connection that names a library gets no write without an id, unless that is rueidis or node-redis, or it has said `CLIENT NO-RESEND ON`.
`TestALibraryThatMayResendGetsNoWriteWithoutAnID` shows that, and `TestEachLibraryFollowsThePage` with the real libraries. The cluster file keeps the value in a second field, since 0.5.0 reads a boolean under that name.
It stays **open** for libraries that give no name, which cannot be told from `redis-cli`. Their connections for data need send nothing before the first write, and the map comes on another.
[The proxy's way](a-killed-proxy-doubles-a-write.md), refusing for 15 s what equals a recent write, does not carry over. The resend goes to another machine, and every client without a name would lose its busy counters for that long at each election, though most never resend.
`TestALibraryThatGivesNoNameAppliesNoWriteTwice` is expected to fail.
