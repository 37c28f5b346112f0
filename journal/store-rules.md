# Rules for each step, in place of plots

**Problem.** Four of eight mistakes that were planted in the store still built: an `INCR` that subtracts, reads confirmed by two
of five nodes, a write applied ahead of a pipelined read, and a redirect that did not bar its connection. The model's
specification called the nodes' own operators, there was one key, and the deep searches were plots that someone had written with
a mistake in mind. A step of a random walk costs 60 to 130 µs, so a gate of one minute has a few million of them.

**A specification apart.** `Specification.tla` is written from the manual. One node runs every command on every kind of value in
88,073 states. The ghost log keeps the specification's state after each entry, so a wrong table fails when it is written,
and no later read is needed.

**What was tried for the protocol.** The measure was a list of 118 mistakes, the 19 old ones and 99 that a model wrote for the purpose,
and the steps until each was caught. Some of them cannot do harm.

| Tried | Result |
| --- | --- |
| More invariants, and rules about single steps, in the old walks | Reads on two of five nodes, which the old gate missed, fail in under 1,000 steps. But most mistakes that need two logs to differ survived 128,000. |
| An environment that cuts off the leader and mends the network | Little gain. Three quarters of the walks were short legs, and in samples of them the depth was below 60. |
| Whole walks only (`plain = true`) | A snapshot merged into the old table: from 59,000 steps to 2,000. A follower that commits past what it was sent still survived. |
| A network that repeats old messages, and turns acknowledgements into refusals | That follower: 1,891 steps. A late snapshot that cuts the log, which only a plot had found: 2,190. |
| Walks with up to 40 reboots | A vote in a campaign that did not name the voter: from 157,718 steps to 2,000. |

I expected the invariants to be dear. They take a tenth of a walk's time; finding an enabled step takes most of the rest.

**Not tried.** One follower against scripted leaders would be exhaustive and cheap, but the script would repeat the format of every
message. Repeating real messages gives the same cases. Walks from arbitrary logs would need the model to assign the nodes' variables.

**What the rules cost.** They name the nodes' variables and messages, so a change to the protocol must change them too. A rule that is
changed along with a mistake hides it. The invariants and the plots remain for that reason. The rules also refuse some edits that are harmless.

**A real bug.** A read that waits behind a write is in one queue, and the next read of its connection may be in the other. The second
could be answered, and the first then redirected. A client that sends the first again sees its pipeline out of order. I had seen
this on paper, and made the model's client tolerate it for reads. That was wrong: it showed again with a write that was refused for
memory. The client now accepts nothing behind a redirect, `pipeline.cfg` finds the bug in 25 steps, and `Answer` has one more guard.

**What the mutants showed.** A first run left these alive, and each can give a wrong answer:

| Survivor | Why | Now |
| --- | --- | --- |
| A snapshot misses the keys of an `MSET` that ran meanwhile | The log was cut so soon that every write restarted the snapshot. | `transfer.cfg`, and a rule for pieces |
| A read does not raise what its connection must see next | It needs another client's write inside a pipeline. | `crossing.cfg` |
| A write is given up while an earlier read waits | It does harm only across a whole snapshot. | A rule |
| `OOM` without full memory; a wrong reply to an order | Nothing looked. | Two rules and an invariant |
| A node keeps its cursor after a snapshot, or campaigns without a pre-vote | Harm needs a late piece, or a snapshot before its next step. | An invariant and a rule |
| Three empty disks elect a leader | No check began with all of them empty. | `blank.cfg` |

A survivor costs the whole gate, about 700 CPU seconds, so the 1,533 mutants could not all get it. Each got up to 1.5 s of each check without a
plot, or 0.15 s if it was in batching, compaction or timers. Those left got six walks of `transfer.cfg`. The 104 that I thought could do harm got
the one-node checks and 24 walks of each kind, and 16 of those then got five longer checks. The rest were judged by reading.

**The gate.** `kv.cfg` left the list of `split_configs`: the plots reach every hard case, and its two graphs were the dearest part of the split.
Cutting down a long counterexample could take ten minutes, and now stops after five seconds.

## The rules

| Rule | Says |
| --- | --- |
| `MessagesAreHonest` | A vote, an acknowledgement or a confirmation answers the message that was read, and is true of its sender. A piece of a snapshot has every key that changed. |
| `PromisesWaitForTheDisk` | No campaign, vote or acknowledgement leaves ahead of its flush. |
| `TermsOnlyRise`, `LogsOnlyGrow` | A log gets shorter only where the leader's differs. |
| `VotesAreCounted`, `AcknowledgementsAreCounted` | A node counts only messages of its own term and campaign. |
| `LateAnswersAreIgnored` | A vote changes nothing at a node that is no candidate, nor a follower's answer at one that does not lead. |
| `ElectionsNeedAQuorum`, `CommitsNeedAQuorum`, `RoundsNeedAQuorum` | Each takes a majority of sure nodes or, except for a round, all nodes. |
| `SurenessIsEarned` | Only the witness, the operator or a committed entry that names a node makes it sure. |
| `ReadsWaitForANewRound`, `RepliesAreEarned` | A read needs a round that began after it, or rides with an entry that did. A write or such a read gets a result only if its entry is committed, and `MOVED` only if that is lost. `MOVED` names the leader that the node knows. |
| `FullMemoryRefuses`, `RetriesAreNotRefused` | Only full memory gives `OOM`, and never to an id that has run or is in the log. |
| `DrainsAreObeyed` | A node that is told to drain does not time out into an election. |

## The invariants of a real run

| Invariant | Says |
| --- | --- |
| `OneLeaderPerTerm` | No two leaders have the same term. |
| `HollowNodesFollow` | A node that is taking a snapshot holds no entry, and does not lead. |
| `ServersAreCurrent` | A node serves only as a sure leader that has applied an entry of its own term. |
| `LastEntriesMatch` | At the last index that two logs share, entries of the same term are the same. |
| `LastCommitsAgree` | The last entry that two nodes have both committed is the same. |
| `LeadersHoldCommits` | A leader has the last committed entry of each node whose term is no later. |
| `TablesAgree` | Two nodes that have applied equally far have tables with the same digest, and have seen as many request ids. |
