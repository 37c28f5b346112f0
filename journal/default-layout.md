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

With 60 nodes on each machine, release 0.3.0 had a read p50 of 20 to 23 ms on one host, and 14 to 16 on two.

So a machine gets one host, and two once it has over 32 nodes. The threshold lies between the two sizes that were measured. A plan does not know the machines' cores, so it never picks more. A machine with one node gets the `node` layout,
which is the same process and can be embedded.

Several loops behind one connection for each pair of machines were not built.
