# One address for each host

## The problem

Each node had its own address, so a stock client held a connection to each of 120 leaders. An application with 64 requests under way had
less than one on each connection, and every request cost the server a read and a write of its own. Those calls are most of its time.

## Who gets the hosts' addresses

Programs depend on today's map. The audit and `instep load` take the master of a range to name its group, and the audit requires that a `MOVED` sticks for the life of a connection.

| Option | Why not |
| --- | --- |
| Every map names hosts | It breaks those programs. |
| Only a host's address gives that map | A client that was given a node's address gains nothing. |
| No new port: the first node's address serves the whole host | It changes that address's rules, for every client. |
| `HELLO` asks for that map | The audit sends it, as any small client with a password may. |
| **`CLIENT SETINFO` asks for it** | Chosen. Cluster libraries send it before they fetch the map, and are written for Redis's own maps. `instep load` now leaves it out. |

Replicas are still listed by their nodes' addresses, so that no address is both a master and a replica. At a node's address `myself` is that node:
`redis-benchmark` sends the slots of `myself` to the address that it was given.

## When a redirect stops sticking

After `MOVED`, nothing that the client had already sent for that group may run, or its resend would be out of order. A node's address
closes the connection. A host's cannot: it is never idle, and go-redis resends a whole pipeline, successes included, if the connection breaks.

| Option | Why not |
| --- | --- |
| Run commands again as soon as the lead is back | It reorders a pipeline that straddles that moment. |
| Wait until the group has been idle | A client that is sent back to the same host resends at once, so it is never idle: a redirect loop. |
| Always send such a client to the node's address | Safe, but its next map names the host again, so each command costs a redirect for as long as it is busy. |
| **Idle, or else hold the redirects until the connection is silent, or else the node's address** | Chosen. Holding replies stops any client that waits for them. |

The cost is a delay of 0.1 s, and at most 1 s, when a lead returns within 0.5 s of a redirect. The rule uses a clock, so a client that pauses for longer in
mid-pipeline can still be reordered. The protocol does not mark the end of a pipeline.

A node's bounds used to count a request until its reply was written. Behind a stalled group, that would have filled healthy nodes' bounds and held up their other
clients. They now count it until it is answered.

## Figures

Paired mode, 8 rounds from one start, 8 server cores of a quiet 32-core AMD EPYC, closed loops. `applications` is 100 rueidis clients. The case's 64 callers in each were chosen before any run.
The first three rows compare the whole store of that day with release 0.2.0, so they include other changes.

| Case | Thousand a second | Release 0.2.0 | Ratio | p99, ms |
| --- | --- | --- | --- | --- |
| `applications` | 607 | 368 | 1.59 (1.50–1.69) | 28 against 38 |
| With 256 callers | 1,020 | 537 | 1.91 (1.82–2.00) | 55 against 90 |
| With 20 callers | 374 | 296 | 1.29 (1.19–1.40) | 13 against 24 |

The etcd-Raft peer, behind the same gateway, did 573 thousand in the first: a ratio of 1.10 (0.95–1.27).
The goal was 3. At 13 µs for each request, against 1.6 µs in `pipelined`, few requests share a system call: an application's callers spread over eight connections.

Declared commands and lanes together, against the commit before them, gave 0.96 (0.93–1.00) in `headline` and 0.97 (0.91–1.03) in `pipelined`.
Those cases use the nodes' addresses, and gain nothing. A connection's only lane was then moved inside it, to save three cache lines for each request.

Not measured: that change, and holding a connection's ready replies until half of those that it is owed have come, which would trade latency for fewer writes.

## Order across groups

A connection's commands take effect in order only within a group. With 1.5 MB of writes ahead of the first of two `SET`s, 507 of 22,222 reads saw the second and then not the first.

One order was tried: a command waited while its connection had a request at another group. None of 32,012 reads then saw that.
But pipelines of 500 `SET`s over two groups fell from 290,000 a second to 1,900 (one run of 4 s each, three hosts on one busy machine), since each change of group waits for a commit.

It was dropped, because it would still not be a promise. A command that is redirected, or whose outcome is unknown, runs after later ones for other groups. To prevent that, a group without a leader would have to stop the connection's other groups.
Nor can a library's user rely on it: two groups share a connection only while one host happens to lead both. The store promises linearizability for each key, and order for each group.

## Holds that added up

The audit once saw replies take 2.1 s under a storm of faults. They came in three bursts of 64, which gave the cause away: a new connection is read only
as far as 8 MiB of replies of 128 KiB each, until it has seen real ones, and redirects did not count as real ones. So held redirects kept the connection paused,
a paused connection never counted as silent, and each 64 commands began a hold of their own. The first guess, a timeout that is extended while the node answers others, was wrong.
Now only requests that a node has yet to answer are expected to bring large replies.

## When a pipeline has ended

This was the rule of 0.3.0. [It reordered pipelines](lifting-a-bar.md).

The gateway takes a pipeline to have ended when the group has had no command for 0.5 s. If the lead returns sooner, it holds the redirects until the
connection has been silent for 0.1 s, and then sends the client back to itself. A client that is not silent within 1 s is sent to the node's address.
