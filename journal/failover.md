# Failing over in milliseconds

**Problem.** On 40 machines a killed leader cost its group 520 ms, and a silent one 580 ms. Followers waited out a timer of 400 to 700 ms, although
the kernel had closed the dead leader's connections at once. A shorter timer was no answer: the same machines' network stalls for 0.1 to 1.3 s now and then.
Each group also beat ten times a second for ever, which in the simulator was 10,000 steps a minute for an idle group.

## Where the watcher lives

| Option | For | Against |
| --- | --- | --- |
| UDP from a goroutine, beside the hints | It answers while the loop is busy, and counts loss directly | It says nothing of the connection that the nodes use, a firewall can block it, and the simulator cannot run it |
| Frames on each pair's connection | It sees what the nodes see, a closed connection included. It replaces the pings and the notices of failed nodes. | A lost segment holds heartbeats up too. Loss has to be read from the kernel's counts. |

We chose frames. The ring of [UDP pings](dead-nodes.md) stays for another job: it tells clients about hosts with which this one has no connection, and no election depends on it.
A host does not ping a neighbour for which the watcher vouches, so a healthy pair is watched once.

A host could also ask the kernel whether the peer's machine still acknowledges segments, and so tell a dead machine from a slow process sooner.
That was not built. A paused process would gain nothing, and the stalls that we have seen are the network's, so it would mostly add false elections.

## The timeout

It is the time between heartbeats, two round trips, and a margin of at least 200 ms. With the election that is about 260 ms, so the goal of 200 ms is missed on purpose:
TCP takes 200 ms to resend a lost segment if its first probe is lost too.

- The margin grows with *near misses*: four times the longest recent delay that did not end in a suspicion. A starved machine has many short delays before a long one.
- A delay that did end in a suspicion teaches nothing. Otherwise one pause of a leader would make the next failover slow.
- A host subtracts its own delays from its peers' silence. When a whole machine stalls, whoever wakes first would otherwise suspect all the others.

The design's timer for a leader that is not suspected could then go up, to 900 ms. In a scene of 200 stalls of up to 600 ms, and a hang of all disks, the old timers went through 16 terms.
The first draft of the new code went through 18. We saw two causes, and mended them together: it gave up a leader whose disk had hung although every other disk had too, and its leaders still resigned after 400 ms without a quorum. There is now no election.

## Not splitting the votes

Random timers keep candidates apart. A closed link reaches all followers at once, so each would stand, and vote for itself.

| Option | Why not |
| --- | --- |
| A short random wait | It must be several round trips and flushes long to keep candidates apart, and that is most of the gap. |
| A fixed successor | It may be dead or behind, and all of a host's groups would go to one other host. |
| Yield to a better candidate in every pre-vote | In a partial partition, each node that can win may have a better neighbour that cannot, for ever. |
| Yield only in the first round | Chosen. Later rounds are the old random ones. |

A bid may arrive before its receiver suspects the leader, so the receiver keeps it. In the simulator all 72 elections after a kill or a silence took one round, with round trips of 0.1 to 80 ms.
A leader that can send and not hear at first went on interrupting the bids with its entries, so that elections had to be repeated and some gaps were 1.2 s.
A host now holds back its messages for a peer that is overdue, and none of 288 such gaps was over 600 ms.

A read round asks only the quickest followers, so killing one of those held reads until the next beat: 104 ms in the simulator, longer than losing the leader.
The leader now asks all followers as soon as it suspects one, and the longest read took 6.6 ms.

## False elections

| Run, of four groups unless it says otherwise | Release 0.2.0 | With the watcher |
| --- | --- | --- |
| Ten minutes at 3,000 requests a second, both at once on 32 cores with a load average of up to 220; once at normal priority and once at `nice 15` | 0 and 0 | 0 and 0 |
| 16 groups in 80 processes on two cores beside 300 busy loops, 25 s at 10,000 a second | 0 | 0 |

On that busy machine, seven kills of a leader left gaps of 9 to 18 ms, and seven pauses of 254 to 279 ms. None of this was measured on separate machines.

## Rest

Slower beats in an idle group would have been simpler, but they still fill the recording. A resting group ignores its timers, so something else must wake it in each case:
the detector when a node dies or restarts, and any pre-vote when a node has lost its leader. A group with a dead node never rests.
Rest was at first a step with a message of its own. The judge of splits then wanted a crash in the middle of that send too, so it is now a kind of beat.

Only one of three runs of 60 random walks woke a resting leader with a write, which is too seldom for a check that must survive other changes. A plot reaches it for certain, in 46,000 states.

Rest took 600 idle nodes in 8 hosts from 0.31 cores (release 0.2.0) to 0.11. In 600 processes it first gained nothing, because the cost is in waking: each heartbeat
that arrived also woke Go's monitor thread. Idle hosts now send their own heartbeats when a peer's arrives, if theirs are nearly due, and so fall into step.
On a busy machine that took 20 processes from 0.34 cores to 0.18, one run each.

## Overlapping rounds

With one round at a time, a read waits half a round trip on average before its own begins. At 20 ms the simulator's p50 was 50.4 ms. Writes had the same, 49.2 ms, only because replies on a connection keep their order.

| A second round after | p50 at 20 ms, simulated | Rate of `headline`, beside no overlap | Its p99 |
| --- | --- | --- | --- |
| 2 ms, always | 41.7 ms | 0.95 (0.87–1.03) | 1.15 (1.02–1.30) |
| 1 ms, if a majority is 4 ms or more away | 41.3 ms | no second rounds | |

On a saturated host a round takes milliseconds because it queues, and more rounds only lengthen the queue. So the timer depends on the *fastest* recent round trip, which is the network's share.
In the same run `pipelined` had 0.98 (0.90–1.07) of the rate without overlap. Batches of writes needed no change: the next leaves when the leader's own flush ends.

## Hot keys and bursts

No change was made for these. On a quiet machine, 120 groups in 8 hosts took 100,000 requests a second, three quarters of them increments, with Zipf 1.2 and twice the rate for one second in five.
Each figure is the writes' p99 in a run of 10 s, in ms.

| Code | Runs |
| --- | --- |
| Release 0.2.0 | 12.5, 46.1, 5.8, 6.3, 5.6, 14.5, 5.3 |
| Later code, with copies of the log, shortly after the watcher | 33.3 |
| Later still, with copies and the checker | 13.1, 19.5 |
| The same without either | 8.8, 17.2, 24.8, 21.5 |
| That with `GOGC=1000`; with leaders that stay; with four times the retention; with `GOMAXPROCS=2` | 11.4, 16.4; 14.2, 12.5; 10.5, 10.1; 12.4, 11.9 |

So this load does not show the 35 to 39 ms that were seen on 40 machines, and the newer code's tail is usually longer than the release's. No setting brings it back.
A host spent 4.7 to 5.4 s in steps where the release spent 3.4 s, and the cause was not found. The watcher is about 0.3% of the profile.

## What the manual gave as the gaps

Followers start an election as soon as [the watcher](../docs/runtime.md#the-watcher) suspects their leader. Each bids for the lead, and supports only the best bid that it has seen,
so one round is nearly always enough. The watcher decides only when that happens: votes decide who leads, and every read still needs a majority.

| The leader | Its followers act after | Gap in the simulator, with round trips of 2 ms |
| --- | --- | --- |
| is killed | no delay | 15 ms |
| goes silent, or is paused | about 250 ms; at most 400 ms in a group at rest; up to 900 ms on machines that have lately stalled | 270 ms |
| can send, and not hear | twice that | 540 ms |
| is only slow | 900 ms without a message from it | |

A gap runs from the fault to the first acknowledged write of a client that asks a follower and follows its redirect. An election that fails is repeated after 400 to 700 ms.

A group *rests* once it has had no write for 4 s and all its nodes are up to date. It then takes no steps, sends nothing and records nothing.
A request, an order or a suspected node wakes it, and the request does not wait for that.

A read waits for a round of messages that began after it came. Where a majority is 4 ms or more away, a round may begin every millisecond, so a read takes little more than the client's round trip and the leader's.

## Client libraries with the settings of the manual

With these settings, a killed leader cost node-redis 0.6 s in release 0.2.0. A rolling restart gave no client an error, except that rueidis without `AlwaysPipelining` had up to six `EOF`s, in four runs of eight.

## A slow link in a bare majority

**Open, and not traced.** An independent tester's harness showed it once. Five replicas ran with TLS. A leader was cut off, missed 3 MB of writes, and returned over a link of 10 Mbit/s while two others were killed.
The group took no write in the 70 s that the harness waits, and its nodes kept losing their leader. It served once the link was fast again and the others were back. No answer was wrong, and `verify` passed.
The other such trial of that run took about 4 s. The machine was running other tests too. It is not known whether earlier releases do the same.
