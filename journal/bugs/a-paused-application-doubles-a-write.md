# An application that stands still for its library's timeout doubles a write through the proxy

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** The proxy and the cluster were well. ioredis, with `socketTimeout: 2000`, sent an `INCR`, and its event loop was then busy for 2.2 s. The caller got 2 in 9 of 9 runs, and with redis-py's asyncio client in 3 of 9. Of ten processes with go-redis's defaults that were paused for 5.5 s, two counted one too many. With a loop that was busy for 0.5 s, or no pause, nothing doubled.

**Cause.** The library sees its timeout before the reply that has long arrived, and resends on a new connection. The proxy suspects resends only after an interruption of its own, or of redis-py's long pipelines. The manual does not list this among what it cannot hide.

**Why no fix is known.** The proxy sees a write, its timely reply, a connection that ends, and the same write on another. A script that increments a counter and is run twice shows it the same, and must count 2.

| Other way | Why not |
| --- | --- |
| Suspect the writes of each client that hangs up | Every connection that ends would stop its counters for 15 s. |
| Do so only at a reset, which a close with unread bytes causes | Not built. A library that has read the reply into its own buffer closes without one. And any client that is killed or cancels a call would stop its counters. |
| Do so only if it hangs up a library's timeout after its write | The proxy does not know that time, and a pool closes idle connections so too. |

**Still open.** Use ids, or turn the library's resends off.

**Test.** `TestAPausedApplicationDoublesNoWrite` is expected to fail.
