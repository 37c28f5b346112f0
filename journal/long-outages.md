# Two long outages, and the tail of failovers

## A group that gave no answer for 21 s and 91 s

That was in [a fault run on 34 machines](copying-logs.md#on-real-machines). Its reports were not kept, and **the cause is still not proven.** Each load machine has groups of its own, so it is no
clue that only two saw it. We read the load generator, the gateway, the links and the protocol for states that do not end, and found none. Three things can give such a report.

| Cause | Evidence | Now |
| --- | --- | --- |
| A host was full, in memory or on disk. The load took `OOM` for a redirect, so the refused writes soon filled its pipelines and the reads starved too. | With a group full for 25 s, the report said `pass`, no errors, a gap of 26 s, and a read p99 of 19 s. That run's disks were tight. | The load stays with the leader, and the report names the `OOM`. |
| Three of five nodes were unsure. Faults came every 8 s, and a node counts as failed until it has caught up. The group then [waits for all five](../docs/protocol.md#the-rule-for-old-disks). | None from the run. In the simulator, 2,000 such outages all ended within 3.8 s of the last restart, with little data. | A host logs a node that is unsure, or has no leader, for over 2 s. |
| The load used up its ports. It replaced all of a group's connections at each refusal, and off loopback a closed one keeps its port for a minute. | With 48 connections, a full group left 31,573 such ports after 25 s, over two addresses. Each address has 28,000, so that would have prolonged an outage of about 45 s. We did not see it do so. | 88 ports. A lane whose group serves nothing looks for a leader with one connection. |

An outage of a second or more now lists each address that was tried, what it said, and from when to when.

## A stall of over 2 s in one audit

Its recording was not kept. Six long audits under a load average of about 200 gave 42 failovers, the longest of 0.98 s, and no answer later than 1.3 s.

The simulator's scene `failovers` has the audit's faults, on disks and links of which one operation in 64 takes twenty times as long. Of 24,000 failovers, half took under 0.35 s, 11 took over 1.5 s, and one 2.03 s.
That one had three causes in a row:

1. A follower that had lately seen delays took 0.78 s to suspect the silent leader.
2. Only three nodes were left, and one of them needed 0.46 s to flush its vote.
3. Meanwhile another's timer fired. It deposed the winner, could not win itself, and the next timer came 0.6 s later.

So the bound of 2 s can be passed when a bare majority has a stalling disk. We tried to remove the third cause by letting a candidate refuse pre-votes. That gave 14 over 1.5 s and at most 1.94 s, which is no real change, so it was not kept.

## Groups that never rested

On a busy machine the audit several times saw an idle cluster go on recording for a minute. The first guess was a flapping detector. But a leader restarted its four idle seconds whenever any follower missed one beat of 100 ms.
The scene `rest-when-busy` stalls hosts for 160 ms at a time, which makes no suspect, and its groups took 46,000 steps a minute. Only a follower that has been silent for `DeadBeats` now puts rest off. A dead one still wakes the leader, through the detector.
Real hosts that were stopped at random for up to 0.7 s never rested in 42 s before, and now did after 6 to 12 s.

## A follower that never caught up

The audit later met a real outage, on links that were delayed by 4 ms: three sure nodes took no write for a minute. One was a deposed leader, whose log ended in overruled entries.
It refused each batch with its commit index, and the beat behind that batch with the end of its log. Both answers had the same number of tries. When the leader read them in one turn the later won,
so the next batch began at the end again. Status showed a sure follower, and the group went on with one node fewer until two more failed. This may be what the two load machines saw.

Now the first answer counts. The scene `deposed-leader` fails without that, and passes in 0.8 s with it. No check of the model could see it, since it breaks only progress.
The simulator's random runs missed it, probably because they heal the network before they require progress, and a batch is then answered before the next beat.

## Elections on slow disks

With 700 ms for every flush, a group elected no leader: it went through 199 terms in 32 s. A candidate flushes its term, and then each voter does, which outlasts the election timer.

| Way | Verdict |
| --- | --- |
| The runtime stretches the timer by its own host's flushes | A node with a quick disk still overrules the slow voters. |
| The runtime backs a timer off each time it expires | Nodes that were cut off would be slow to act when the network heals. |
| The design skips timeouts, as many on each node, and more for each term without a leader | Not enough, on paper. A campaign is unseen until its flush ends, and the timers of five nodes all expire within that time. |
| A candidate says at once that it stands, or a node that supports another restarts its timer | The first is a new message, which 0.3.0 does not know. With the second, a node that cannot win could keep another from ever trying. |
| **The design skips timeouts, in proportion to the terms without a leader and to the node's number** | Chosen. The lowest node that can win runs alone, and the next is a whole wait behind it. |

The first two terms skip nothing, and a failed pre-vote raises no term, so a calm election is as it was. A timeout can only come later, so no election is added.
The count is 0 in all checks but two. The lulls of `backoff.cfg` must still end, and `vain.cfg` crosses both of its limits, without which an upgrade from 0.3.0 is not judged.
These gaps are from the scene `slow-elections`, over 12 seeds of a killed leader or a restart of all:

| Each flush | Median | Longest |
| --- | --- | --- |
| 350 ms | 2.3 s | 4.5 s |
| 700 ms | 4.1 s | 7.2 s |
| 1.2 s | 8.4 s | 21 s |

With flushes of over a second the leader stays, but gives up on writes that make no progress for that long, and their outcome is unknown.
A node forgets its count when it hears a leader, so each election on such disks learns it again.
