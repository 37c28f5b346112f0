# Why the headline is slower than release 0.2.0

**Problem.** One start of the headline gave 0.77 of release 0.2.0's rate. It put 8% on the checker and 7% on the log's copy, and left 11% [untraced](against-the-peer.md#the-headline-got-slower).
Nothing below won any of that back, so no code changed. [A later search](headline-traced.md) traced it.

## Two more starts

Thousands of operations a second in paired closed loops, on an otherwise idle virtual machine of 32 cores. *Before* is the store before copies, the checker, the failure detector and packed entries.

| | Defaults | `--no-check` | Also `--no-copy` | Before | Release 0.2.0 | 7 hosts | Peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 rounds, six of them under `perf` | 315 | 319 | 359 | 369 | | | 348 |
| The defaults' ratio to it | 1 | 0.97 (0.90–1.04) | 0.88 (0.85–0.92) | 0.89 (0.83–0.96) | | | 0.93 (0.89–0.98) |
| 12 rounds, with the defaults started last | 341 | | 387 | | 446 | 333 | 377 |
| The peer's ratio to it | 1.11 (1.04–1.18) | | 1.00 (0.94–1.05) | | 0.87 (0.83–0.91) | 1.11 (1.06–1.16) | 1 |

The copy and the checker together cost 10 to 15% in all three starts. How they share it is not settled.
Without them the store was level with *before* in one start, and 13% behind release 0.2.0 in the other. So part of the untraced loss may be older than was thought. No start had both, and release 0.2.0 was not profiled.

## The profile

Nanoseconds of the servers' cores for each operation, callees included, from `perf record -a -g` over the first of those starts.

| | Defaults | `--no-check` | Also `--no-copy` | Before | Peer |
| --- | --- | --- | --- | --- | --- |
| Sending to clients and peers | 10,230 | 10,220 | 9,800 | 10,000 | 8,820 |
| Polling, receiving and the gateway | 3,780 | 3,860 | 3,690 | 3,470 | 3,660 |
| Steps | 4,620 | 4,630 | 4,300 | 3,590 | |
| Of those, `Take` | 820 | 840 | 850 | 690 | |
| Of those, choosing a branch | 260 | 250 | 230 | 180 | |
| The flush thread | 1,170 | 1,100 | 960 | 940 | 620 |
| Sending the copy | 440 | 410 | 0 | 0 | |
| Keeping another host's copy | 210 | 210 | 0 | 0 | |
| All | 23,350 | 22,900 | 21,120 | 20,930 | 17,610 |

- **The copy's own code** is 3% of the time. The other rows are also 4 to 15% dearer with it, which may be caches, or only a difference between starts.
- **Steps** grew by 710 ns, which is 3% of an operation. No one cause stands out: `Take` has 160 of it, table lookups 80, hashing 60 and the larger `either` 50.
- **The checker** adds 2% to the hosts' time. It used 0.5 cores while its store had a fifth of the slices, and 70% of that was replay. Reading the logs was 8%.

## What was tried

Starts differ by more than most gains. So one cluster stayed up, and read its settings from shared memory. Each setting had 14 slices of 0.4 s, in shuffled order.
The ranges are two standard errors, and the unchanged store's own was 4%.

| Prototype | Ratio |
| --- | --- |
| Turns of at least 600 µs, which took 49 requests and not 30 | 0.99 (0.97–1.01) |
| Flushes up to 4 ms apart, not 2 | 1.00 (0.97–1.03) |
| Up to 8 ms apart, which took a write's p50 from 6.8 to 12.4 ms | 1.02 (1.00–1.05) |
| One call that writes and flushes, with `RWF_DSYNC` | 1.01 (0.97–1.05) |
| Prefetching the next node's state while one runs | 0.95 (0.92–0.98) |
| 600 µs between sends to peers | 0.91 (0.88–0.94) |
| 1,200 µs between them | 0.82 (0.78–0.85) |
| A busy loop that never sleeps | 0.98 (0.95–1.01) |
| The copy sent only at ticks and when 32 KiB have gathered, which leaves gaps and is only a bound | 0.97 (0.92–1.01) |
| The checker stopped, as a bound | 1.04 (0.99–1.09) |

The guess had been that fixed costs rule, since batches are small. It was wrong: fewer turns, a third of the flushes, or almost no sends of the copy gained nothing that these runs resolve.

In one slice the hosts took 23,000 to 32,000 requests each, but in 358 to 1,468 turns. That suggests that the slowest host sets the rate. Its batches are already large, and the others spend their spare time on short turns.
So the balancer was made to weigh a host's requests by the length of its turns, to the power 0.15 or 0.3. In 30 slices each, those gave 1.01 (0.99–1.03) and 1.00 (0.98–1.03).
The slowest host is often another within a second or two, as would follow from [virtual cores that move](against-the-peer.md#why-starts-differ), and leaders cannot move that fast.

## What remains

- Sockets take over half of the time, in both stores. To reach 1.25 times the peer from 0.9, 28% of the store's time must go. All of its steps are 20%.
- The balancer never settles under this load: it advised about five moves a second. What those cost was not measured.
- Release 0.2.0 takes 17.4 µs for an operation, against 19.9 without the copy and the checker. A profile of those two is the next thing to take.

## The target run, on 29 servers

| At 380,000 operations a second | `24bc153`, for ten minutes | Release 0.2.0, for two |
| --- | --- | --- |
| Read p50, p99 and p99.9, ms | 11.9, 45, 145 | 8.1, 24, 99 |
| Write p50, p99 and p99.9, ms | 12.0, 45, 145 | 8.2, 24, 98 |
| Longest gap of a group, ms | 524 | 133 |
| Operations of unknown outcome | 940 of 228 million | 158 of 46 million |
| Cores that one server's hosts used | 0.68–0.97 | 0.66–0.83 |
| Cores that its checker used | 0.08–0.25 | It has none |

Forty servers could not be had then; [a later run](target-runs.md) had them. On the same machines, p99 was 45 ms against the 24 ms of release 0.2.0,
and hosts used about 13% more CPU, before the checker's share. That agrees with the loss on one machine. Earlier that day, 34 servers had a p99 of 70 ms.

Seen from outside, the machines were 90% busy, although the processes took about one core of four. The tunnels probably take the rest, so each packet costs more here than on a real network.
The copy and the watcher both add packets. The next thing to measure is packets for each operation, with and without each.
