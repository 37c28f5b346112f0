# A proxy beside the application

## The problem

Stock libraries gave the store's users wrong answers in ordinary use. One kill of a leader [doubled 2 to 18 increments](bugs/failover-doubles-increments.md), and five rarer bugs doubled writes, reordered pipelines or counted a group twice.
No node can tell a resend from a new write. The gateway had gathered tricks for single libraries, and one of them [harmed `redis-cli`](bugs/replica-port-as-text.md).
So the library is given nothing to react to: one address, no redirect, no broken connection, and a reply before its timeout.

## Order through a failover

The store runs a session's numbers in rising order and at most once. That leaves three holes, and `TestRandomFaults` fails without the rule for each.

| Hole | Options | Choice |
| --- | --- | --- |
| A resent read sees its client's later write. | Hold each write until the earlier reads are answered. Not built: a mixed pipeline would take a flush for each write, and ioredis puts all its callers on one connection. | Fail that read, and only in a failover. |
| A write that was given up lands after a later one. | Numbers settle that within a session. But a pool's next write may come on another connection, and go by another lane. | The group gets no new request until it has confirmed a `SETTLE` of that number. So a read after `outcome unknown` tells the outcome. |
| `ONCE` cannot be numbered. | Make it a barrier. Not built: one flush for each. | Pipeline it. Neither it nor a numbered write is resent behind a later write that has no common order with it. |

A command's time counts from the tick before the last, so one that waited in a socket while the proxy stood still is refused: its library may have sent it again.

## Lanes

The first design had two lanes to a group, the second for large values. With 24 connections, the median read then took 2.1 ms against 0.4 ms directly (one run, on a busy machine): on a shared connection, it waited for other clients' flushes.
A client's lone read now has a third lane. Its gain was not measured by itself. Lanes go to nodes' addresses, since at a host's a stalled group delays the others' replies.

## A share of a lane

**This was built and then reverted,** for the reasons [below](#why-shares-were-reverted). Its code is at 8f885abb, and with a tester's repairs at 1b036a5e.

Lanes are chosen by the sizes of earlier replies, and [one wrong guess times out other clients](bugs/large-reads-time-out-the-proxys-other-clients.md).

| Option | Verdict |
| --- | --- |
| Leave a clogged link to its reader, and resend the others' requests. | Not built. Their numbers would skip the reader's writes, and a read with a write behind it cannot be resent. |
| Bound each client's reads on a link, and no more. | Not built. At 32 for each pace of 5 ms, a pipeline of 16,384 would time out. |
| **That bound, and a private lane for a client that wants more.** | Each read counts as 1 MiB for each argument, up to the store's 16 for a reply. A share is 32. A group lends 32 private lanes, and further clients make do with their shares. |

A client now has a route to each group, so a change of lane waits only for that group. Earlier sizes still keep known large values out of the quick lanes and slow their reader, but the share does not depend on them.
The bound is for one client: many that each surprise the proxy with a full share still add up.

Private lanes needed three more rules.

- The whole group waits for the `SETTLE` of a write that was given up, and that was behind the large replies too. It now also goes on a short connection, if the link is bringing other replies.
- A private link whose requests have all been given up is closed, so that its node stops reading for nobody.
- Each link buffers a whole reply. With 30 readers of 16 MB replies, the live heap went from 66 MB to 550. Taking such replies in turn left it at 552, since a connection keeps its buffer.
  Now four links have the turn, and each is closed after it: 212 MB, and 268 if the readers read nothing (184 before). Four such readers can so time out a fifth.

On a real cluster of 3 groups of 3, one client sent 254 `MGET`s of 16 MB between two writes, while another read and incremented a counter for 4 s. In three runs before, that one got 6 to 9 errors, and waited up to 1,478 to 1,495 ms.
In three after, it got none, and waited up to 50 to 59 ms. With 30 such readers it got none, and waited up to 104 to 315 ms. Most of a reader's own 4 GB time out, as before.

Small commands were measured on that cluster with `instep load`, old and new in turn, six runs of 4 s each. All shared four cores of a machine with a load average of 40 to 70, so only the last row shows a difference.

| Connections and depth | Thousands a second, before; after | The proxy's µs for each | The servers' µs |
| --- | --- | --- | --- |
| 200 of 1 | 23-37; 26-36 | 16.8-27.4; 16.5-23.9 | 25-51; 25-41 |
| 32 of 16 (three runs) | 70-122; 80-106 | 4.7-6.7; 5.6-6.4 | 13.3-18.5; 15.7-17.6 |
| 32 of 64 | 181-239; 206-252 | 2.3-3.0; 2.3-2.8 | 5.0-6.3; 4.5-5.4 |
| 32 of 256 | 327-520; 292-374 | 1.4-1.8; 2.0-2.4 | 2.3-3.4; 3.6-4.4 |

That is the price: pipelines a little deeper than a share are no longer merged, and lose about a quarter of their rate. In two runs each, 200 connections of 256 went from 503-519 thousand to 350-388, and 64 of 4,096 from 512-537 to 665-698.
A larger share would move that price to deeper pipelines, but 32 MiB already take 0.27 s at 1 Gbit/s.

### Why shares were reverted

A tester ran three proxies in turn on one cluster, on four cores of a busy machine. Clients sent 30% writes, and checked each reply against their keys' histories.
No answer was wrong, also with leaders killed and paused, all hosts paused, sessions evicted, clients that reset their connections, and TLS. But pipelines of small values, which had been served, now timed out.

Runs took 3 or 4 s. The table gives the errors in each run, unless it has a unit.

| Load | Without shares | With them | With the repairs |
| --- | --- | --- | --- |
| One group, 40 clients that keep 4,000 commands under way | 0 | 25,095 | 0 |
| One group, 64 clients that keep 200 under way, reading 16 keys at a time | 0, 0 | 703, 0 | 0 |
| 12 clients that read 20 replies of 3 MB, median pipeline | 193-252 ms | 1,052-1,232 ms | 245 ms |
| 24 groups with TLS, one client with pipelines of 10,000, median of each of five runs | 38-48 ms | 111-130 ms | 112-137 ms |
| The same, with the hosts stopped for 90 ms in each 100 | 0, 0 | 21,049, 0 | 19,679, 4,406 |
| 24 groups, 40 clients with pipelines of 2,000, medians of four runs | 146-157 ms | 179-215 ms | 226-325 ms |
| 24 groups, 40 clients with pipelines of 200, reading 16 keys at a time, worst of five runs | 0 | 0 | 2,849 |
| The proxy's open files after those | 145 | 894 | up to 960 |

The repairs were these. The first two rows had an earlier rule for joining, under which many clients chose one lane.

- A client that never pauses kept its private lane for good, and those without one starved on their shares. One that had fallen behind a private lane now joined it.
- Each huge reply cost a new connection. Replies that were known to be huge now stayed in the heavy lane, and a link with the turn took no more requests.
- Idle links stayed open, even to a former leader. They now followed the leader, and closed after 10 s. That timer is the likely cause of the worse rows, since each burst then opens hundreds of connections again.

One cause is in the design. A pipeline leaves in order, so a used-up share of any one group holds back the commands for all the others. Over many groups it takes more round trips, and when those are slow it runs out of time.
That harms a common load to help a rare one, which has a way around. Another attempt needs a queue for each client and group, and must be measured on many groups.

## Processor time

The guess was that merging connections would halve the servers' cost. It did not: at a moderate rate that cost is mostly rounds of replication, and a proxy that forwards at once starts nearly as many.
So lanes gather for 6 µs for each active client, and up to 5 ms. A lone client loses nothing.

A profile of the busy proxy had 81% in system calls, and 66% in sends. Up to four threads now share the sends of a turn. Separate loops would scale further, but would neither merge their clients nor share the second rule above.

Each cell has the range of three runs of `bench/proxy.sh` on an idle AMD EPYC of 32 cores, with 3 groups of 5 processes, and then with 24 groups in 5.

| Servers' µs for an operation | 2,000 connections at 50,000/s | 32 connections of 64, flat out |
| --- | --- | --- |
| Direct | 140-154; 88-100 | 8.6-9.8; 4.6-4.9 |
| Forwarding at once | 94-109; 53-63 | 13.1-16.2; 9.3-10.2 |
| Gathering by clients | 41-42; 32-33 | 13.4-14.0; 8.9-9.6 |
| **And 2 µs for each pipelined command** | 42-46; 34-36 | 9.7-11.5; 6.8-7.5 |

Gathering raised the reads' p99 at 50,000/s from 4.5-6.8 ms to 9.9-12.0 with 3 groups. The last row took the pipelines' rate from 350-358 thousand to 271-301 with 3 groups, and from 255-263 to 277-297 with 24.

| 2,000 connections flat out, without gathering | Thousands a second | The proxy's µs for each |
| --- | --- | --- |
| One thread | 61-71; 57-60 | 13.5-15.6; 15.7-16.4 |
| **Four share the sends** | 90-108; 86-93 | 14.3-17.5; 16.7-18.3 |

## Passwords

Comparing a client's password with the proxy's own would keep an ended one alive, and need a restart at each rotation. So a node judges each login, at the price of a short connection. Logins that come together share one.

## The libraries

With their defaults, through 100 kills of a leader and 20 pauses of 10 s, none applied a write twice or out of order, and no write got an error.

| Library | Commands that succeeded | Reads that were interrupted |
| --- | --- | --- |
| go-redis 9.24 | 2,715,975 | 469 |
| ioredis 6.2 | 1,982,885 | 391 |
| redis-py 7.4 | 2,099,913 | 452 |
| Its asyncio client | 2,186,278 | 384 |

A second run, once pipelines were gathered too, had 7,231,170 successes and 1,798 interrupted reads. Without the numbers, the short form of the test finds a doubled increment.
