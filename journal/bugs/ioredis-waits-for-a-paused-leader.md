# ioredis waits for a paused leader

**Open.** It costs only time. **Found by** an independent tester (a model), who gave [promise 39](../../audit/PROMISES.md) a test.

**How it shows.** With the manual's settings, ioredis wrote again 1.5 to 1.6 s after a paused leader had a successor, and so 1.8 to 1.9 s after the pause. redis-py took 0.3 s. After a kill, they took 0.2 and 0.1 s.
The test looks every 100 ms, and the machine was busy.

**Cause.** A command waits for `socketTimeout`, which is 1.6 s. A shorter one can fire while a write is under way, and ioredis then resends that.

**Also found.** With one group and one address in `rootNodes`, node-redis had not found a killed leader's successor after a minute, since it keeps no replicas' addresses. The manual now says to list several, and the test does so.

**Test.** `TestLibrariesFindTheNewLeader` in the audit, with `-long`.
