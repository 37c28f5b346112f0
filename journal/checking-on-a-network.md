# What checking costs on a network, and where the tails came from

All figures are from ten servers of 4 cores with 30 groups and 500 connections, unless 40 are named. Their packets go through tunnels on their own cores.
Each start of the machines had another speed, so compare only within a table.

## The tail at 1.5 million a second

**Problem.** Three runs had a p99 of 35 ms, 238 ms and 1.8 s. I suspected stalls, and sampled each machine ten times a second: cores, disk, retransmissions, and how late a sleeping thread woke.

There was none. No thread woke over 12 ms late, and no request was redirected. The tail rose and fell over tens of seconds, and only for some load machines' groups. That is a queue.

**Cause.** The load keeps at most 64 requests in flight on a connection. With 500 connections at that rate, a group whose mean latency passes 21 ms cannot be sent its requests, and they queue in the load itself.
The store's median was 15 to 19 ms, and the peer's 11. The same cluster, a minute apart:

| Pipeline | Read p50 of the four load machines, ms | Their p99, ms |
| --- | --- | --- |
| 64 | 19, 15, 19, 17 | 106, 40, 508, 496 |
| 1,024 | 12, 13, 15, 14 | 30, 27, 31, 28 |

The benchmark keeps its 64, since real clients have such bounds. `load` now counts the requests that queue in it, and says so. The cure was a lower median: [riding reads](riding-ahead.md), and [fewer brakes](throttle.md).

## The tail on 40 machines

At the target, with 50 million keys, in three slices of 8 s each:

| | Read p50 | Write p50 | p99, ms |
| --- | --- | --- | --- |
| The store, checked | 13.8 | 13.3 | 51 |
| The fixed peer | 12.4 | 12.7 | 50 |

So that tail is the machines'. The hypervisor took over 0.7 cores from 8 of the 48, and over 2 from two. On those two, a sleeping thread woke 16 ms late or more in a tenth of the samples.

## What checking adds

With no checker or copy the store is level with the peer. These levers were drawn inside one checked cluster. Each is on over off, within 0.02, and several figures are several runs.

| Lever | p50 at 95,000 a second | p50 at 1.5 million | Closed-loop rate |
| --- | --- | --- | --- |
| The stream waits for a tick, and not for a message | 0.93, 0.90, 0.90 | 0.93, 0.94, 0.95 | 1.04, 1.03 |
| It follows the turn's messages, in the same turn | 1.00 | 0.98 | 1.01 |
| It leaves whenever it has 16 KiB | 0.99 | 1.01 | |
| Checkpoints are fetched 96 KiB at a time | 1.02, 0.99 | 1.01, 1.00 | 0.99 |
| The worker runs, and is not stopped; it then has twice its usual work | 1.04 | 1.16 | 0.91 |
| The worker has slices of 100 µs | 1.00 | 0.99 | 1.01 |
| The worker is kept to the two cores that take no disk or receive interrupts | 0.99 | 1.00 | 1.01 |
| The worker has `SCHED_BATCH`, and not `SCHED_IDLE` | 1.00 | 1.08 | 0.92 |
| Segments are zeroed and checkpoints written, and not paused | 1.02 | 1.01 | 0.98 |

I had expected the worker's place in the scheduler to matter, since a session of its own keeps it from being preempted at once. It does not. The cost follows its CPU time, so it is probably paid in the hypervisor.
I had also expected a checkpoint's burst of 3 MB to set the p99. With small fetches the pooled p99 was 0.91 to 1.03 of that without, which is within the noise.

**Fewer shares.** These took slices in turn. "Try fewer shares, a lazy stream and smaller sends" is the commit.

| Shares in a cell | 5 | 2 | 1 | 5, with a lazy stream | No checker or copy |
| --- | --- | --- | --- | --- | --- |
| 95,000 a second: read p50, ms | 12.0 | 11.6 | 10.4 | 10.9 | 9.5 |
| A server's packets a second, thousands | 17.0 | 16.3 | 16.4 | 14.6 | 14.8 |
| 1.5 million a second: read p50, ms | 22.0 | 18.2 | 17.4 | 18.8 | 14.3 |
| The workers' CPU for each operation, µs | 3.2 | 1.5 | 0.5 | 3.4 | |

One share for a cell saves only a quarter of the stream's packets, since most turns have a message for some share. Its better median at 1.5 million is work left undone: the worker got a sixth of the time that it needs.

## Why the stream still goes first

A lazy stream is the only lever that gains. With it, checking added 1% and 14% to p50 at 95,000 a second in two starts, but still 29% and 31% at 1.5 million. There the stream's bytes, which are half as many again, and the worker cost the rest.
Its price is that a machine which is lost under load leaves a gap, where today the run passes. A gap stays in the verdict. That is too much for 5 to 14% of latency, and `no_copy` already offers the trade.
Riding in the peers' packets was not built: the checker is in another cell, so a peer would have to pass the bytes on.

## Where that leaves the store

These are two runs of `bench machine` with its default loads, on the same machines, which slowed between them. The first was at 68c1486, and the second at 19bc376, which writes more checkpoints.
The peer is the fixed one, in the better of one and two hosts for each figure.

| As a multiple of the peer's | Defaults | `no_copy`, first run only | No checker or copy |
| --- | --- | --- | --- |
| 95,000 a second: read p50 | 1.27, 1.31 | 1.09 | 1.01, 1.03 |
| Write p50 | 1.18, 1.18 | 1.02 | 0.96, 0.94 |
| p99 | 1.16, 1.57 | 1.01 | 0.98, 1.11 |
| 1.5 million a second: p50 | 1.28, 1.35 | 1.12 | 0.91, 0.91 |
| p99, unresolved within a factor of 3 | 1.5, 4.0 | 1.1 | 1.1, 1.8 |
| Closed loop, pipelined: rate | 0.76, 0.73 | 0.80 | 0.93, 0.87 |

So what remains is checking. It adds 26 to 28% to read p50 at 95,000 a second, and 41 to 48% at 1.5 million, where it sends 88 to 92 bytes for each operation. Those shares grew as the unchecked store got faster.
Here the lazy stream took 12 to 14% off p50, which is more than the levers had shown. In 40 s at 1.5 million the verdict was at most 7 s behind.

A power cut, a lost disk and a partition under 600,000 pipelined operations a second gave a pass, and no wrong answer in 39 million. After a power cut, two hosts with 1 GB of checkpoints each started in 4.0 and 5.0 s.
