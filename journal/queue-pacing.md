# Pacing by queues

**Problem.** On separate machines the store's calm latency was worse than that of release 0.2.0, and bursts made it much worse. Packets there go through tunnels on the machines' own cores.

## The cause

A loop that is never made to wait turns thousands of times a second. Each turn sends a packet to each peer that it has anything for, and since 0.2.0 one more, to the keeper of its log.
So packets multiply until their way out is full, and then every request queues there, both as a client's packet and as a peer's.

- With six servers in network namespaces, joined by a tunnel in user space, the copy added 1.05 segments to 3.4 for each operation, at 3,000 a second on a busy machine. Heartbeats add about 0.1, by their rate.
- The pace that existed follows a thread's wait for a core. That wait was 12 to 80 µs while requests queued for milliseconds. Hosts with a core of their own had no pace at all.
- Each host's whole log is fetched by five checkers, since a share has one of its five groups. A server sent 4.4 MB/s for copies and checkers, and 0.55 MB/s on its links.
  The workers ask for `SCHED_IDLE`, but the hosts serve those fetches at their own priority.
- Leaders did not wander: the loads saw no redirect.

## Options

These are from the namespaces, on a quiet machine of 32 cores, in the `host` layout at 9,500 operations a second for each server. Logs were in memory, and a flush took 0.7 ms more. Each figure is of 3 or 5 s.

| | Calm read p50, p99, ms | Hot increments: write p99, ms |
| --- | --- | --- |
| Release 0.2.0 | 5.1, 10.4 | 41 |
| No pace | 9.3, 32 | 95 |
| A fixed pace of 1 ms, with overlapping rounds | 5.9, 13 | |
| 67% of the round trips' queueing | 10, 20 | 19 |
| The same, with overlapping rounds | 7.0, 13 | 16 |
| 67%, rising at once and falling in a second | | 22 |
| 60%, with overlapping rounds: chosen | 6.3, 15; and 10.5, 24 while the checkers caught up | 17 |
| 45%, in two runs | 6.4, 14; 7.5, 21 | 25 |
| 45%, and not pinned | 5.7, 12 | |
| 45%, with the checkers paused | 5.6, 9.7 | |
| 30%, in two runs | 6.5, 16; 5.9, 21 | 20 |

- **A fixed pace** would tax every network on which packets are cheap. Queueing, which is a round trip less the least of the last 5 to 10 s, is nothing there. At a tenth of the load the pace switched itself off in the namespaces, and was 0.8 ms on machines.
- **Holding back only new requests**, and answering peers at once, left 2.2 to 2.8 segments for each operation where a pace of 2 ms left 1.8. Each follower still sends its confirmation and its acknowledgement apart.
- **Overlapping rounds** are free in a paced host with several nodes, whose packets leave anyway. In the `node` layout they cost packets, and p99 was 28 ms against 22.
- **A lone follower** is not paced. On machines that took the calm p50 from 14.3 to 12.3 ms.
- **Hosts of one machine** ignore their round trips, which there only say that a loop is busy.

The first runs shared one disk among all servers. Its stalls put every p99 at 75 to 390 ms, so they show only counts of packets.

## On ten machines

Ten servers and three load machines had 4 cores each, with a million keys and 95,000 operations a second. Each figure is of 5 s, and the rows are in the order of their runs, all on the same machines.
The machines slowed down within minutes, as the rows of 0.2.0 show. The second table's runs had `instep judge` beside them, but for the last six, and it passed in each.

| While the machines were quick | Calm read p50, p99, ms | Hot increments: write p99, ms | With round trips of 21.1 ms: read p50, ms |
| --- | --- | --- | --- |
| `host`, 0.2.0 | 5.4, 13 | 18 | 52.7 |
| `host`, before this change | 7.3, 20 | 38 | |
| `host`, after it, in two runs | 7.2, 14; 7.1, 18 | 19 | 45.6; 41.5 at a tenth of the load |
| `host`, only unpinned | 6.9, 15 | | |
| `host`, 40%, in two starts | 6.5, 13; 7.2, 15 | 31 | 44.5 |
| `host`, 25% | 7.6, 17 | 24 | 45.1 |
| `node`, 0.2.0 | 7.7, 21 | 26 | |
| `node`, before this change | 10.6, 31 | 41 | |
| `node`, with followers paced too | 11.9, 30 | 56 | 49.2 |

The last column, and the second start at 40% with the row below it, were run after the `node` rows.
Then, in one start of the `node` layout, the calm p99 and the increments' were 73 and 229 ms without this pace, 83 and 126 with followers paced, and 64 and 97 as it is now.

| Later | Calm read p50, p99, ms | Hot increments: write p99, ms | Three times the rate: read p99, ms | With round trips of 21.1 ms: read p50, ms |
| --- | --- | --- | --- | --- |
| `host`, 0.2.0 | 7.7, 20; 7.7, 19 | 32; 44 | 31 | 54.3 |
| `host` | 10.6, 25; 10.0, 23 | 53; 52 | 47 | 48.6 |
| `node`, 0.2.0 | 10.8, 48; 10.4, 34 | 172; 115 | | 57.9 |
| `node` | 14.5, 87; 14.5, 80 | 283; 244 | | 51.7 |
| `node`, without the copy and the checker | 10.9, 48 | | | |
| `node`, without the checker | 13.6, 92 | | | |
| `node` | 14.3, 83 | | | |
| `node`, 0.2.0 | 9.0, 46 | | | |
| `host`, without the copy and the checker | 7.6, 22 | | | |
| `host` | 10.1, 20 | | | |

## What remains

- Without the copy and the checker, the store is about level with 0.2.0. With them its calm p50 is a third higher, and no pace wins that back. In the `node` layout the copy is nearly all of it.
- The bounds of 2.2 round trips and of 20 ms for the increments were met only in the `host` layout, and only while the machines were quick.
- A pipelined closed loop through the namespaces' tunnel did 0.8 to 0.9 million operations a second, paced or not, where 0.2.0 did 1.7. The bytes that checkers fetch are the likely cause.
- A closed loop without pipelining did 43,000 a second with the pace, and 46,000 without.

## Only long queues

With one host on each machine and one stream to the checker, packets no longer fill the tunnels in calm, and the pace only added waiting. These are from ten servers with 30 groups, with the levers switched at random in one cluster.
Two figures are two runs, the second with the fence. Each is on over off, within 0.02 to 0.05.

| Lever | 95,000 a second: read p50 | Operations for each CPU second | 1.5 million: read p50 | Closed loop, pipelined: rate |
| --- | --- | --- | --- | --- |
| The pace for queues | 1.13, 1.19 | 1.28, 1.30 | 1.21, 1.36 | 0.88, 0.85 |
| Capping that at 1 ms | 0.98, 0.96 | 0.99, 0.97 | 0.93, 0.87 | 1.09, 1.10 |
| The pace for a busy processor | 1.05, 1.04 | 1.07, 1.05 | 1.03, 1.01 | 0.98, 0.99 |
| The gap between flushes | 0.98 | 1.04 | 1.02 | 1.00 |

The pace now begins at 5 ms of queueing, so it is left for overloads such as the hot increments above. I did not run those again. In calm this costs up to 30% more CPU, on cores that are idle then.
On 40 machines a fixed pace of 2 ms saved a sixth of the CPU, and made p50 10 to 15% longer.

The two paces have since become one, in [the throttle](throttle.md).
