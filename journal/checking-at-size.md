# The checker at the target's size

**Problem.** Ten minutes of the target's load must be checked in 120 s on 32 cores, and the goal is 60. The only figure was 105 s, extrapolated from 8.6 million operations.
A small store's checker took as much memory as its host, and nobody had timed how soon a verdict is back after a power cut.

## The full size

One quiet machine of 32 EPYC threads recorded 120 groups in 11 hosts: 50 million keys, and then 380,000 operations a second for 600 s. That gave 539 million events in 42 GB, and 54 GB of checkpoints, of which 542 were compared.
Five hosts' folders were in memory, for lack of disk. Two versions checked that one recording in turn.

| | Wall, s | CPU, s | Peak memory, GB |
| --- | --- | --- | --- |
| Before | 76.3 (it read 46 GB from the disk), 55.9, 62.7 | 1,483, 1,220, 1,424 | 10.9 |
| After | 45.3, 46.6, 47.8 | 1,148, 1,177, 1,214 | 12.4 |

The hosts had 39 GB. The verdict was `gaps`: with no room for the log of the keys' first writes, I had let the hosts delete it, so each node started at a checkpoint from before the ten minutes.
Forty machines would batch less. The target speaks of 10^9 events, and I reckon those at under 90 s.

**The roofline.** An operation now takes 5.2 µs of one thread, and 60 s would allow 8.4. Reading and hashing its 190 bytes takes 0.2 µs, and its misses in the tables 0.5 to 1.
It runs 119 instructions of the replay's loop, at 5 ns each. The other three quarters are what those call: edits of queues and logs, digests, decoding, encoding and the collector, each under a tenth.
The generated code needs 1.8 µs. The threads are busy for 79% of the time, which was 68 to 71%.

## Each change

"Small" is 120 groups with a million keys and 9 million operations. "Large" is 48 groups with 5 million keys and 16 million operations, on 12 cores. Other work kept that machine busy, and one binary's runs differed by up to 20%.
Versions that ran at once on the same cores agreed within about 5%, so the first two rows are only hints.

| Change | Recording | Before | After |
| --- | --- | --- | --- |
| A log is read through one buffer, and its events go to their nodes while they are in the cache | Small, CPU s | 42.6, 44.6 | 42.0, 40.9 |
| A message is decoded once for the replicas that read it, which share its values and digests | Small, CPU s | 42.0, 40.9 | 39.5, 41.3 |
| | Small, peak MB | 1,660 | 1,270 |
| Both of those | Large, wall s | 10.5, 9.5 | 9.2, 8.7 |
| Checkpoints are compared side by side, once in 800 ms, and not inside their rounds | Large, wall s | 9.2, 8.7 | 8.9, 8.7 |
| Rounds of 80 MB in place of 20 | Large, wall s | 8.9, 8.7 | 8.2, 8.1 |

I expected much more of the third, since a checkpoint of 50 MB takes as long as a round. These had 20 MB, and I did not time it alone at full size. It also left one way to compare a checkpoint where there were two.
The fourth costs memory, and at full size a fifth as many cuts are judged: 262 for each group.

**What lost.** With three groups on four cores, the first three changes made a restart cost 25.0 CPU seconds in place of 23.6. The idle worker took single followers, and so copied each message for nobody.
It now takes a group's followers together. That mend was not timed by itself. Huge pages again gave nothing: 8.4 s against 8.3 for that restart.
Fusing instructions was not built, since the 25 cheapest of the 119 come to 3%.

## Memory

A small store's worker had 45 MB live, and 245 resident: any burst earned it 128 MB of headroom, for 30 s or more. That is now at most a quarter of what is live.
Five machines on loopback had 15 groups, and these are one machine's resident MB under load. Worker and keeper each count the same 18 MB of the program.

| Keys on each machine | | Worker | Keeper | Host | Share |
| --- | --- | --- | --- | --- | --- |
| 100,000, one run | Before | 217 to 242 | 61 | 327 | 85 to 94% |
| | After | 157 to 160 | 61 | 333 | 66% |
| 1.25 million, three runs | Before | 332 to 344 | 68 | 1,120 | 36% |
| | After | 325 to 345 | 68 | 1,125 | 36% |

The bound costs a restart 4% of its CPU time. A small store still misses the half, by costs that do not depend on it: the program twice, the parsed design, 16 MB of messages in the keeper, and three rounds of events.
The single buffer made the last worse, by some 12 MB, since events now wait in their nodes' queues.

## Starting again

| Way to a starting state | Built |
| --- | --- |
| The hosts' checkpoints, which the keeper fetches as it goes | Yes |
| Fetching before replaying | Yes: a stand-in does so after 3 s of silence, and so does a keeper that has lost its copies |
| A standby that replays all along | No. It doubles the stream and the checkers' processor time. |
| The worker's own checkpoints | No. They help only the machine that wrote them, and after a power cut the stand-in is at work long before that is back. A share's take 750 MB, on the disk that the host flushes to. |

A worker with 15 nodes of 417,000 keys took 8 s on four cores to start from bases that were a state's worth of log old. Loading those took 0.75 s. The rest is replay, of which the busiest leader sets the pace.

At three times the target, I reckon a host's checkpoints at 3.7 MB a second, and a keeper took at most 4. It turned down each that came a little early, and never came back to it, so that base grew twice as old. The bound is now 6.
That was not timed by itself. At 1.5 million operations a second on ten machines, all were taken already.

Five machines of four cores on loopback had an eighth of the target's keys and three times an eighth of its load. A checker's machine was killed, lost its witness, and was started 5 s later. Its host then took 7 to 11 s to recover.

| | Most behind, s | Within 10 s again after, s | In calm, s behind |
| --- | --- | --- | --- |
| Before | 18, 12, 14 | 18, 13, 15 | 1 to 2 |
| After | 15, 14, 14 | 16, 15, 15 | 1 to 2 |

So that did not get measurably shorter. Each verdict was a pass, with that host's 15 lost tails. The next thing to try is for a host to checkpoint its busiest nodes more often.

## Lines

`verify`, `watch` and `mirror` had 11,870 lines in release 0.3.0. They have 13,100, and were to have far fewer. The one stream made two more mechanisms unnecessary: `verify --serve` had a client and a path of its own, and evidence was rewritten block by block.
I found nothing else that could go without a documented behaviour. The largest such are the reading of a host's own folder beside its copies, of the copies and marks of release 0.3.0, and a keeper's shedding of bases when its disk is short.
