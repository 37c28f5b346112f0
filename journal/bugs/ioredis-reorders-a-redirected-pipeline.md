# ioredis can reorder a pipeline that is redirected

Found by [a run of all libraries with their defaults](../libraries-with-defaults.md).

**How it showed.** A direct pipeline of ioredis 6.2 funded an account, paid from it and read it, all with ids. It got `10`, `NOFUNDS` and null: the funding ran last. Nothing ran twice, and no money was lost.
That was one pipeline of 17,433, in three runs of kills and pauses. No log of its bytes was kept.

**Likely cause.** ioredis resends each redirected command by itself. If the node that `MOVED` names cannot be reached, it sends each to a master of its own random choice, and some arrive sooner.
Against three mock servers, of which the first named a closed port, five writes ran in a wrong order five times of five. A node cannot know that the leader which it names will still be alive.

**Fix.** Of the commands that a connection has under way for a group, only those whose order does not matter are redirected. One that shares a slot with an earlier one, where either writes, is refused.
So is whatever comes with a transfer, since the gateway does not keep the payee. This is for ioredis from 6.1, whose source is the first to resend a pipeline's commands one by one, and not with `strict_writes=false`.

| Other way | Why not |
| --- | --- |
| Redirect only the first command | Callers that share the connection and no key would fail too. |
| Answer `TRYAGAIN` or `CLUSTERDOWN`, at which it resends a pipeline whole | It sends a lone call to a random master at those, and a node cannot tell calls from a pipeline. |
| Refuse only when the node cannot vouch for the leader that it names | That leader can still die, or be cut off from the client. |

**Cost.** When a lead moves, also by plan, some of ioredis's commands that were under way get an error where they used to succeed. A write gets `outcome unknown`, and is sent again under its id.

**Still open** with `strict_writes=false`, where nothing is refused. Calls that were not awaited are no pipeline: a later one can go straight to the new leader. That holds for node-redis too.

**Tests.** `TestIORedisIsNotLeftToResendDependentCommandsApart`. `TestWithAllDefaultsEachLibraryGetsRightAnswersOrARefusal` now requires the order of ioredis too. `TestIORedisKeepsAPipelinesOrderWithoutStrictWrites` is expected to fail.
