# ioredis can reorder a pipeline that is redirected

Found by [a run of all libraries with their defaults](../libraries-with-defaults.md). It is **open.**

**How it showed.** A direct pipeline of ioredis 6.2 funded an account, paid from it and read it, all with ids. It got `10`, `NOFUNDS` and null: the funding ran last. Nothing ran twice, and no money was lost.
That was one pipeline of 17,433, in three runs of kills and pauses. No log of its bytes was kept.

**Likely cause.** ioredis resends each redirected command by itself. If the node that `MOVED` names cannot be reached, it sends each to a master of its own random choice, and some arrive sooner.
Against three mock servers, of which the first named a closed port, five writes ran in a wrong order five times of five. A node cannot know that the leader which it names will still be alive.

**Not tried.** Redirecting only the first command that a connection has under way, and refusing the others. All of an application's callers share that connection, so each planned move of a lead would fail some of them.

**Meanwhile.** Through the proxy the order holds. Directly, wait for a reply before sending what depends on it, also with node-redis, whose `sendCommand` passes its other methods after a redirect.

**Test.** `TestIORedisIsNotLeftToResendTwoCommandsApart` is expected to fail.
