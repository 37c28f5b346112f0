# Telling clients which nodes are dead

Any node answers `CLUSTER NODES` for all groups, but has links only to its own groups' hosts.

| Option | Why not |
| --- | --- |
| Peers report each other's silence | A group that is wholly dead has nobody left to report it. |
| All hosts ping all | 360,000 pings a second for 600 hosts, when nothing is wrong. |
| Probe when a client asks | The answer would wait for a timeout, on the command that clients use to get round the outage. |
| Spread verdicts, with refutation, as SWIM does | A host that was cut off comes back believing that all others are dead, and clients would see that for a moment. |

None of these was built. Each host pings its successor on a ring, twice a second. What it finds is passed on only as a reason to look, and every host
reports what its own pings show. A round has at most 42 pings, so with hundreds of dead hosts the news is late, and the load is bounded.
With 15 neighbours killed among 200 processes on a busy machine, the four hosts that were asked knew of all 15 after 3 to 6 s.

**What to say.** `cluster_state:fail` stops ioredis from starting, so it is kept for when no group serves. Five clients were run against three groups
of three, with one group whole but for a follower, one without a majority and one dead, by SIGKILL and by SIGSTOP. With 0.2.0's slot map, node-redis 6.4
had not started after 15 s, since it connects to every master. With a live node named for each group that is down, all five started, and
none had an error on the healthy group. `NODES` and `SHARDS` name a dead master instead, because that is how Redis shows slots that are down. So the maps differ
while a group is down. A host that sees no group serving may be the one that is cut off, and leaves its slot map alone.

**Good news cannot wait.** A test that kills every leader, restarts them and reads at once failed on a busy machine: go-redis 9.24 reads `SHARDS`, and returns an error
without trying a master that is `failed`. The verdict was up to a second stale, since it took a ping to clear and a round to publish. Bad news may be late, but that is
not true of good news. A host that gets better now tells all the others, and for half a second a new leader outweighs what was known of its group.

## What each command reports

Every host learns within a few seconds that a node is dead, hung or stopped by a failed step. A group is *down* if it lacks a majority of nodes that run and know a leader.
A recovery is told to all hosts at once, because go-redis does not try a master that is reported as failed.

| Command | A dead node | A group that is down |
| --- | --- | --- |
| `CLUSTER INFO` | | Counts in `cluster_slots_fail`. `cluster_state` is `ok` while any group serves, as in Redis with `cluster-require-full-coverage no`. |
| `CLUSTER NODES` | Has the flag `fail`, and is `disconnected` if its process does not answer | Its master has the flag `fail`. That is one of its dead nodes, if it has any. |
| `CLUSTER SHARDS` | Has the `health` `failed` | So has its master. |
| `CLUSTER SLOTS` | Is not among the replicas | Its master is a node that runs, or else [a stand-in](stand-in.md). |

The last rule is for node-redis, which does not start unless it can connect to every master. go-redis, rueidis, ioredis, node-redis, redis-py and
`redis-cli -c` all serve the other groups, also when they start during the outage.
