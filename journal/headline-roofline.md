# The headline beside its roofline

**Question.** What is left to gain at the headline, with the kernel's time counted?

All figures are from six hosts on six cores, with 90 groups, 1,500 connections and `--retain 256`. The load and the checker had six more cores.
Other work kept the rest of the machine and the disk busy, and one binary's closed loop varied from 200,000 to 550,000 a second with it. So only shares and paired ratios mean anything.

## One profile

A closed loop at 322,000 a second, for 3 s. Each operation took 18.6 µs of the cores.

| Part | Share | Least that the shape allows |
| --- | --- | --- |
| Sends, which run the receiver's TCP too, and looks between them | 55.4% | About 52%: one for each operation |
| Receives and polls | 9.9% | About 9%: one for each operation |
| Parsing, rendering and delivering messages | 6.7% | About 4%, as for a map with no replicas |
| Steps | 10.0% | About 4%: the followers' puts, and a recording |
| The fence, epochs, admission, ticks, advice and samples | 4.2% | 1% |
| The log's blocks, and submitting flushes | 2.7% | 2.7% |
| The copy: its sends, and the keeper | 3.5% | 1% |
| Checkpoints, segments and tidying | 2.0% | 0.5%. It is 1.3% with the default retention. |
| Collapsing pages, Go's scheduler and the rest | 2.2% | 0 |
| Idle | 3.4% | 0 |

The last column is an estimate, and comes to 74%. So **the rate is at three quarters of its roofline,** and no part that can go is over 6%.

For each operation there were 1.05 sends, 1.03 receives, 0.12 polls, 0.006 flushes and 0.035 switches of thread. Of 2.27 system calls, two are the client's own request and reply.
A send takes about 10 µs here. Its profile is flat and looks like misses on two sockets' memory, which a program cannot prefetch. A flush takes the loop 50 to 80 µs.

## Tried

Each was drawn by itself with [levers](levers.md). The first four are in the commit "Try prefetching a turn's nodes and connections, and other periods".

| Change | Closed loop, ±0.009 to ±0.012 | Rate within 20 ms, about ±0.03 | Kept |
| --- | --- | --- | --- |
| Prefetching the next node's state during a turn | 1.005, 0.991. The steps' time did not move. | | No |
| Also its resources | 1.010, 1.009, beside a placebo of 1.011, 1.009 | | No |
| Prefetching the next connection during each receive and send | 1.005, 0.996 | | No |
| A least gap of 500 or 600 µs between the fence's questions | 0.993 | 1.02, for a read p50 of 1.10 | No |
| Looking at peers after 48 replies in place of 16 | | 1.01, for a p50 of 1.09 | No |
| Reno on loopback addresses | 1.007, 1.012. Sends took 1.5% less beside the rest. | | Yes. BBR's functions were 1.4% of a profile, and both ends now do without. |

I expected 2% from each prefetch, since the nodes' functions have a flat profile too. Their misses must be in memory that is a pointer further away.
[The period](throttle.md#the-periods-length) and [slow turns](slow-turns.md) have the other tries.

Two changes were not timed by themselves. The fence no longer keeps what peers show in a map, which was 0.45% of a profile. Tidying remembers checkpoints' sizes, whose reading was 0.3% here and up to 4% with pipelines.

## Against the fixed peer

These are three starts of `bench table`, against the peer with a host on each core. The first also had the peer with a spare core, which was slower. The third had the load's threads unpinned.

| | First | Second | Third |
| --- | --- | --- | --- |
| Closed loop | 1.23 (1.18–1.27) | 1.29 (1.27–1.32) | 1.25 (1.18–1.33) |
| Within 20 ms | 0.88 | 1.52 | 1.01 |

The second row says nothing: both stores held only 40 to 70% of their closed loops, and slices failed at any rate. In a trace of such slices, a flush of over 10 ms was the commonest stall, on a disk that others were writing to.
In longer runs of the store alone, the rate that half the slices held was roughly 85% of the closed loops of runs before and after.

## One group

With five hosts on five or six cores, the hosts were pinned, and so the one leader got no thread for its clients. A cluster with fewer groups than hosts is no longer pinned.
Two runs, minutes apart, gave 1.47 and then 1.84 million a second. The benchmark's eight cores were never pinned. The leader's loop is then 91% busy, with 77 points of that in steps, and its clients' thread 52%.
Against the fixed peer it had 0.76 (0.66–0.88) in one start.

## Mixed sizes

Half of the target's 380,000 a second on half of its 12 cores had a pooled p99 of 44 to 59 ms in two runs, at a load average of over 100. That is no figure for a quiet machine.
A trace from 18 s into the load had 556 spells of over 2 ms in which another thread held a loop's core. The collapser had about 420 and the collector 86.

The collapser's are the first touch of each huge page, which takes 3.5 ms and cannot be sliced. They last for about 40 s after the heap has grown.
**Not built:** having Go map its heap ahead of need, so that the advice comes before the first touch and nothing is collapsed. The loop would then take those faults itself, while the heap grows.
