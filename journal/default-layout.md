# The layout that `plan` picks

**Problem.** `plan` made a process of each node unless told otherwise, and the manual advised three or four hosts on a machine of four cores. Between machines the cost is for each packet, and each host sends its own.

All figures are from ten servers of 4 cores with 30 groups, so 15 nodes on each. Compare only within a row.

| | `node` | Two hosts | One host | Peer, one host |
| --- | --- | --- | --- | --- |
| Release 0.3.0 at 95,000 a second: a server's cores | 1.3 | | 0.5 | 0.5 |
| 95,000 a second: read p50, ms | | 9.2 | 8.7 | 6.1 |
| A server's cores | | 0.60 | 0.46 | 0.44 |
| Closed loop, pipelined: millions a second | | 2.65 | 2.52 | 5.1 |
| In another start, read p50 as a multiple of the peer's, at 95,000 and at 1.5 million | 2.1, 6.5 | | | |

With 60 nodes on each machine, release 0.3.0 had a read p50 of 20 to 23 ms on one host, and 14 to 16 on two. The fence and [riding reads](riding-ahead.md) have since taken most steps from the loop.
These are later, from ten slow servers with 120 groups and 2,000 connections, in slices taken in turn:

| | One host | Two | Three | Peer, two hosts |
| --- | --- | --- | --- | --- |
| 200,000 a second: read p50, ms | 16.0 | 21.0 | 23.3 | 16.6 |
| A server's packets a second, thousands | 24.5 | 29.4 | 30.3 | 28.9 |
| 380,000 a second, which saturates the tunnels: read p50, ms | 26.0 | 34.6 | | 27.6 |
| 1,140,000 a second in batches: read p50, ms | 27.4 | 27.1 | 27.6 | 19.7 |
| Closed loop with pipelines of 32: millions a second | 2.31 | 2.42 | 2.54 | 3.08 |

So a machine gets one host, and two once it has over 64 nodes. That costs a pipelined closed loop 5% at 60 nodes. No larger size was measured. A plan does not know the machines' cores, so it never picks more.
A machine with one node gets the `node` layout, which is the same process and can be embedded.

## Several loops behind one connection

Loops that turn at their own times would share a connection and still send their own packets, which is two hosts again. So the loops that were built turn in step: each takes the next of a turn's nodes,
and the first then records and sends for all. The commit is "Try several loops behind one set of links". Each figure is on over off, drawn in one cluster of ten machines:

| | 15 nodes on a machine, ±0.02 | 60 nodes |
| --- | --- | --- |
| A second loop: p50 at 95,000 and at 1.5 million a second | 1.02, 1.02 | 0.99 ±0.05 at 380,000 |
| Its closed-loop rate | 1.005 | 1.01 ±0.02 |
| Its operations for each CPU second | 0.88 to 0.92 | 0.94 to 0.95 |
| A third loop: closed-loop rate | | 1.00 ±0.02 |
| The clients' thread, forced on: p50, and closed-loop rate | 1.01 to 1.02, and 0.99 | |

They gain nothing, and were taken out. I had counted on three idle cores, and there are one or two: the tunnels take over one, and the checker a half. With 15 nodes, steps take a quarter of the loop's time,
or 0.1 to 0.8 ms of a turn, while a request waits 10 ms and more in four crossings of the network. Machines with a real network card were not available, and may differ.
