# Reads that ride ahead of a write

**Problem.** On ten machines, with no checker, a closed loop with pipelines of 128 did 0.78 of the peer's rate, on two thirds of one core. It sent twice the peer's packets for each operation.
Counting segments by kind of connection showed that two thirds went to clients: each window of 128 was answered in two or three pieces.

**Cause.** A read that follows a write on its connection is answered with that write's entry. The reads before a batch's first write, four on average, took a round of their own, which ended before the commit.
So they left in a packet of their own, and the client refilled just those places. That small batch was split again in its turn. The peer lets a committed entry confirm every read before it.

| Option | Why not |
| --- | --- |
| The gateway holds replies while others of the same read are owed | The round and its messages would stay, and a design with slow commands would need a timer. |
| Every read of a batch rides with any later write | Built first. But a client that sends no write would wait for a disk, and a refused write would leave the reads with no entry. |
| An entry with no write, for that case | Older nodes would have to read it. |
| **Up to 24 GETs ride if a write of one key follows on their connection, and will be taken** | Chosen. Their client waits for that commit anyway. |

`ahead.cfg` checks that no read is left without an entry. It catches a design that lets reads ride with a write which full memory refuses.

## Its own gain

Ten servers of 4 cores, with no checker, copy or pace. The three systems took five slices each, in turn. This is the first form; the one that was kept also had 0.96, in a later start.

| | Before | After | Fixed peer |
| --- | --- | --- | --- |
| Closed loop, pipelined: millions a second | 3.52 | 4.37 | 4.45 |
| A server's packets a second | 13,300 | 7,100 | 7,700 |
| CPU for each operation, µs | 2.29 | 1.85 | 1.69 |
| 1.5 million a second: read p50, ms | 11.4 | 10.9 | 10.2 |
| A server's packets a second | 9,400 | 6,400 | 7,800 |

In the ratchet's pipelined case it saves 33% of the steps, 28% of the messages and 2% of the instructions. A lone request costs 0.6% more instructions.
