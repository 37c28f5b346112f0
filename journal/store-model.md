# Making the store's model small enough

**Problem.** One election, a write, a crash, a second election and a read take about 50 steps in the compiled design,
and the flaws that matter most take over 100. A free search was not tried; it was expected not to finish.

**Every state.** Running local work at once (`Urgent`), keeping one node cut off, and lanes of one message gave 7.9
million states in 11 s on 8 cores. `Urgent` derives each branch's guard from its statements. Copying the guards into a
constraint would have gone stale without notice when the design changed.

**Random walks.** With plain budgets, 3,000 walks at five nodes never served a request: they spent their timers and faults
first. With unlimited timers they stayed in elections. Timers now gain a firing only when no message can be delivered, and
faults and requests are paced by committed entries. Then 2,000 walks reached a rejoin, a rebuilt node and a forgotten id.

**Walks were not enough.** Ten mistakes were planted. With 2,000 walks of each size (two runs were cut short at 25 s) and
the first plots, five were missed: a read with no round, a read on an earlier round, a confirmation by an unsure node, a
vote for a campaign that did not name the nonce, and an acknowledgement counted for any entry. `kv.cfg` was not part of
that trial. Plots now find each in 3 s or less.

| Mistake | Found by | States in the counterexample |
| --- | --- | --- |
| committing an older term's entry by counting | `walk3.cfg`, after 711 walks | 86 |
| serving before the first commit | `leaders.cfg` | 48 |
| a read with no round, or on an earlier round | `rejoin3.cfg` | 71 |
| request ids missing from the snapshot | `snapshot.cfg` | 49 |
| a restarted node is sure at once | `rejoin3.cfg` | 41 |
| any join entry makes a node sure | `rejoin3.cfg` | 60 |
| an unsure node confirms a read | `rejoin3.cfg` | 80 |
| an unsure node answers any campaign | `rejoin5.cfg` | 101 |
| an unsure acknowledgement counts for any entry | `rejoin5.cfg` | 104 |

The plots were written with these mistakes in mind, so the table shows that the model can fail, not that it finds the unknown.

**Five nodes.** Neither plot finished in 15 s (about 3 million states each), even without buffered disks. They finished once
messages were delivered at once, in a fixed order, with no skipping. They then still missed both mistakes, because the
cut-off node read old messages and stepped down. A scene can now drop a node's waiting messages.

**Result.** No violation was found in the store's design, in any configuration or in 20,000 more walks at five nodes.

## The configurations

| File | Nodes | Search | Scope |
| --- | --- | --- | --- |
| `commands.cfg` | 1 | every state | Every command and option, with and without `ONCE`, on 18 values that include the ends of the 64-bit range. Up to five keys, repeated keys, the empty key, and the limit of `MGET`. |
| `once.cfg` | 1 | every state | Four requests with new ids, retries, and old, current or unissued tickets. One id fills the memory for ids exactly. |
| `pipeline.cfg` | 1 | every state | Four pipelined reads and writes in any schedule, while the node stops serving and starts again. |
| `crossing.cfg` | 1 | every state | A pipeline of three, with another client's write among them. |
| `batch.cfg` | 1 | every state | Four pipelined commands on one key, cut into batches in every way. After a kill, the node runs the entry from its log. |
| `full.cfg` | 1 | every state | Three pipelined writes and retries while memory fills up. |
| `deep.cfg` | 1 | every state | A pipeline of 28. |
| `sweep.cfg` | 1 | every state | Four writes among the pages of a backup or a scan. |
| `restore.cfg`, `claim.cfg`, `reclaim.cfg` | 1 | every state | The steps of two restores in any order, between the `SET`s of one entry, and with a crash. |
| `moving.cfg` | 3 | walks | Restores, backups and scans, with crashes, wipes, snapshots and changes of leader. |
| `kv.cfg` | 3 | every state | Two clients with one request each, two election timeouts, and a crash at any step. |
| `walk3.cfg` | 3 | walks | Any schedule, buffered disks, 14 faults of all five kinds, hang-ups, orders and full memory. Three keys. |
| `walk4.cfg`, `walk5.cfg` | 4, 5 | walks | The same faults with larger quorums. |
| `elections.cfg` | 3 | walks | Frequent changes of leader, logs that differ, and old messages. |
| `failover.cfg` | 3 | walks | A failure detector that suspects any node at any time, and rounds that overlap. |
| `rest.cfg` | 3 | every state of a plot | A group that rests, and then gets requests while its leader is suspected. Messages arrive at once. |
| `catchup.cfg` | 3 | walks | A log that is cut at once, so that snapshots are frequent and start again. |
| `transfer.cfg` | 3 | walks | Up to 20 wipes, and long snapshots under writes and changes of leader. |
| `reboots.cfg` | 3 | walks | Up to 49 faults that each leave a node unsure. |
| `upgrade.cfg` | 3 | walks | `DEL` as [a new command](../docs/upgrading.md#roll-out-a-command): it is enabled and disabled, and a node that lacks it stops. |
| `blank.cfg` | 3 | walks | Two empty disks at the start, and the operator's `trust`. |
| `leaders.cfg`, `snapshot.cfg`, `late.cfg`, `rejoin3.cfg`, `rejoin5.cfg` | 3, 5 | every state of plots | See below. |

## The bounds

| Bound | In | Left out |
| --- | --- | --- |
| `Urgent` | all with several nodes but `walk3.cfg` and `walk4.cfg` | A node finishes its local work, such as committing and applying, before anything else happens, unless it fails. A real node often reads several messages first. |
| `FirstApart`, `Sides`, `Regroupings` | `kv.cfg` | One node is always cut off: node 3 at first, and the choice changes at most once. |
| `Beats`, `Impatience`, `Settlings` at 0 | `kv.cfg` | Heartbeats, handovers and requests that time out. |
| `Suspicions`, `Rests`, `Overlaps` at 0 | all but `failover.cfg` and `rest.cfg` | Elections that the detector starts, rest, and a second round for reads. |
| `LinkCapacity` of 1 to 5 | all | A message is lost once that many later ones are in its lane. |
| `MaxUnflushed` of 0 to 4 | all | A flush or a crash between later unflushed steps. With 0, all flush timing. |
| Pacing | the walks | A timer gains a chance to fire only when no message can be delivered. |
| Small sizes | all | What happens only past a real threshold, such as a large value or a long log. Byte counts and the time that anything takes. |
| | all | More than five nodes, `trust` of a disk that has lost data, and two live copies of one node. |

## The invariants

| Invariant | Says |
| --- | --- |
| `TablesFollowTheLog` | A node's table and remembered replies are what the specification makes of the entries that it has applied. |
| `RepliesExplainTheLog` | The committed log has no write that a client was told had failed. |
| `NoRequestIsLost`, `PortsAreInOrder` | Each unanswered request is in exactly one queue. A closed connection leaves nothing behind. |
| `OneLeaderPerTerm`, `LeadersWereElected` | Two leaders never share a term, and no majority of sure nodes is in a term before a leader's. |
| `NoStaleRead`, `ServersAreCurrent` | No majority would confirm a read for a deposed leader. A node serves only once it has applied an entry of its term. |
| `LogsMatch`, `CommittedEntriesAgree` | Logs that share an entry share all before it. All nodes commit the same entries. |
| `NothingCommittedIsLost`, `CommittedEntriesAreKept` | Every later leader has the committed entries, and no majority of sure nodes lacks them. |
| `AcknowledgedEntriesAreKept` | A follower has what its leader counts it for. |
| `UnsureNodesKnowIt`, `HollowNodesFollow` | A node with a doubtful disk counts itself as unsure. One that is taking a snapshot does not lead. |

## What other seeds found

The example migration of the manual was refused by `build`: one branch of `Compact` was covered only by a rare walk, and the edit had changed the walks. To see how often that happens, the whole gate was run with other seeds.
Three of four passed, and the fourth violated `ReadsWaitForANewRound`. That was a real fault. A connection remembers the index of its last write. If the leader lost that write, and led again with a shorter log,
the index lay beyond the log, which was taken to mean "in the entry being gathered". The connection's reads then waited until somebody wrote. No answer was wrong.

A read now rides only if an entry is being gathered, and the scene `lead-again` fails without that. `transfer.cfg` also has short memory now. Twelve seeds then passed, with every branch covered, and so did the checked migration.
The gate's fixed seeds had passed this fault every time, so it pays to try others before a release.
