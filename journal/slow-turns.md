# Slow turns

**Problem.** In a trace of 0.3.0 at the headline, 999 turns took over 3 ms. In about 840 another thread of the store had the loop's core: collapsing huge pages 375, the collector 141, the copy 90, the scrub 82, checkpoints 41.

## Short slices

A pinned host's other threads now run at nice 5 with slices of 150 µs, and so does the keeper on one machine. The kernel still paid them back in one piece for each of the loop's long slices, so the loop asks for 400 µs.
These are spells in which the store's own threads held a loop's core, from `perf record --switch-events`: five hosts for 10 s on a crowded machine, one run each.

| Spells of over | 0.5 ms | 1 ms | 2 ms | 3 ms |
| --- | --- | --- | --- | --- |
| Default scheduling | 1,406 | 594 | 254 | 154 |
| Background threads give way | 1,280 | 517 | 160 | 54 |
| And the loop has short slices | 1,010 | 265 | 24 | 3 |

On an idle machine the closed loop's rate is 0.995 to 1.007 of what it was, ±0.012, and its p99 is the same. The gain in the rate within 20 ms was not measured. The prototype's was 1.14 in one run, and unresolved in others.
`SCHED_IDLE` gave the prototype 0.92, since flushes stalled. Slices need Linux 6.12, and were tried only on a later kernel.

## Collapsing

A collapse took 7 to 8 ms, and locks every thread out of its page meanwhile. In a virtual machine about 6 ms of that is the first use of the new page. So the collapser first uses and frees a huge page, which the kernel gives out next.
That part can be preempted, and holds nobody up. The collapse then takes 1.3 to 1.4 ms at the median, over 100 pages in each of two runs. The work is the same.

## Samples of tables

The loop made slow turns of its own. Every 250 ms it attested all 75 nodes at once, and their samples were 2.2% of the profile, or about 5 ms each time. Now four nodes take their turn at a time, and share a block.
One at a time gave 1.01 ±0.02 on a crowded machine. It also spread a small host's notes over its log, so that a lost stretch cost more nodes, which a test of damage caught. A scan now also prefetches each page whole, which took the samples to 1.5%, and gains 1.002, 1.008 and 1.013, each ±0.012.

## The scrub

A later trace, on six cores with an open loop near the limit, showed that short slices are not enough. That kernel does not preempt its own code, and otherwise waits for its tick of 4 ms.
In 10 s the scrub held a loop's core for over 2 ms 182 times, 564 ms in all, which was more than all else together.

| Cause | Change |
| --- | --- |
| It allocated all that it read, 32 MiB a second. The time was mostly in the first touch of new pages, and that garbage also raised the collector's headroom. | One buffer of 128 KiB |
| The kernel read up to 8 MiB ahead, on the disk that flushes wait for. | No read-ahead |
| A slice was 640 KiB. | A quarter of the rate with a shorter rest, so that passes are as far apart as before |

A trace after the three had no such spell of the scrub. They were not traced apart, and that run kept half as much log. What was left in it:

| Thread | Spells over 2 ms, in 10 s on six cores | Cause |
| --- | --- | --- |
| The keeper; checkpoints | 67; 42 | Mostly making a file. An ext4 with no journal scans the inodes that were lately deleted. With the default retention that was 0.06% of the profile, against 0.4%. |
| Collapsing | 37 | The first touch of a huge page. It ends once the heap has stopped growing. |
| The collector and its sweeper | 13 | |

The load had the same trouble. With the checker on its idle cores, two of its spinning threads shared a core for 4 to 8 ms, 423 times in 10 s. They are now pinned, for every system, and that count is 0.

## A slow core

Nothing relieves a host whose core is slow. Three prototypes did not pay:

| Prototype | Closed loop | Within 20 ms, ±0.07 |
| --- | --- | --- |
| Rotating loops among cores | 0.89 | 1.01 |
| A thread on idle cores that sends a busy host's replies | 1.00 | 0.96 to 1.05 |
| Moving leaders by idle time, which some load tools cannot follow | 0.95 | 1.00, 1.07 |

A fourth was built in the commit "Let a loop that is behind trade cores with another", and taken out. Loops published the mean length of their turns in shared memory.
One whose turns were twice another's swapped cores with it, so that a slow core went round only while it hurt.

| Window, and least time on a core | Cores | Rate within 20 ms, about ±0.03 | Also |
| --- | --- | --- | --- |
| 10 ms, 30 ms | As they came | 0.98 | Read p50 1.23 ±0.08, with about nine trades a second for each host |
| 40 ms, 120 ms | As they came, three runs | 0.98, 1.005, 0.985 | It hardly ever traded. |
| 40 ms, 120 ms | One shared with a thread that asks for 35% of it | 1.04 | Pooled p99 of 29 ms against 62 |

I had put a move at 0.5 ms, for the second-level cache. The p50 says that it costs several, probably since virtual cores are on different chiplets. So a trade that is quick enough for 20 ms costs what it saves.
It would pay on a machine with one core that is always slow, and a host fewer does that too.

These rates are from a staircase inside one cluster: slices of 0.2 to 0.4 s in pairs, one with the lever and one without. When both hold or both fail, the rate moves. When one does, the lever's offset moves.

## What remains

In 36 s of closed loop on an idle machine, 171 to 542 turns of eight hosts took over 5 ms, and none over 20. Two to four polls overran by 20 to 44 ms, for a reason that was not found.
With 8 hosts on 12 cores at 380,000 a second, no turn took over 7 ms and no flush over 15, and yet the p99 was 1 s. So that tail is a queue, and no stall.

The kernel is most of the profile. Before the fence, sends to clients and peers took 44%, receives 8%, epoll 3%, steps 17%, the gateway 4%, the copy's sends 3% and submitting flushes 2%.
