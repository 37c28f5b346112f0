# Tuning the hand-written peers

A ratio is only as good as its peer, so both were profiled and tuned.
Unless marked, figures are closed-loop runs of 2 to 2.5 s with 200,000 or 300,000 keys and servers on 8 cores of a
32-core AMD EPYC virtual machine that ran nothing else. Equal settings differed by about 8% from run to run, so
smaller differences below mean nothing.

## etcd's Raft, 120 groups, 2,000 connections without pipelining

The first profile (on a shared Xeon) was 57% system calls, 40% being sends, and about 20% Raft. So there was little
left to gain in the store's own code, and the search went to scheduling.

| Setting | ops/s | Server cores |
| --- | --- | --- |
| 8 hosts, not pinned | 223k, 241k | 6.1 |
| 5, 7 and 16 hosts | 242k, 272k, 159k | 4.6, 6.0, 5.7 |
| `write` and `fdatasync` for the log | 234k | 6.1 |
| Reads ride on writes | 234k | 5.9 |
| Every heartbeat and empty append sent | 246k, with write p99 26 ms against 20 to 22 | 6.5 |
| A turn of the loop at most every 0.5 ms | 252k | 6.3 |
| With 6 load threads, not 16: not pinned | 254k | 5.8 |
| With 6 load threads: each loop pinned to a core | 373k | 7.5 |

The clue was that eight saturated loops used six cores, presumably because the kernel wakes a thread on its waker's core.
Pinning also took write p99 at 170,000 ops/s from 47 ms to 8 ms. The same held with the logs on tmpfs (309k against 432k), so it was not the disk.
Sixteen spinning load threads cost the pinned servers a sixth of their rate, so the benchmark uses eight.

Then the tail, six runs each at 250,000 ops/s in an open loop:

| Setting | Closed loop | p99 at 250k, ms |
| --- | --- | --- |
| 8 pinned hosts, keeping their scheduler slot while they wait | 284k–352k | 23, 25, 129, 130, 190, 295 |
| 8 pinned hosts | 324k–357k | 22, 74, 79, 96, 99, 178 |
| 7 pinned hosts, keeping their slot | 319k–357k | 13, 18, 39, 74, 78, 274 |
| 7 pinned hosts | 306k–354k | 14, 14, 15, 20, 32, 164 |
| 8 hosts, each process confined to a core | 334k–364k | 15, 16, 39, 52, 180, 307 |

Seven pinned hosts became the default for the cases without pipelining. With pipelining, letting reads ride on writes
gave 4.03M against 3.33M, so it is on there. One group gave 1.52M; its leader's profile had 29% in the table's `Get`.

Version 3.7.0 of the library was read and not run: its messages have a pointer for every field, and it clones each
proposed entry by reflection. 3.6.0 has neither.

## Dragonboat

On the shared Xeon, an eighth of its time went to clearing a new 512-entry slice each time a group applied its last
entry. Slices of 16, one connection to each peer and riding reads together took it from 98k to 155k there.

| Setting, 120 groups, no pipelining | ops/s |
| --- | --- |
| 8 hosts | 86k |
| 8 hosts, reads ride on writes | 115k |
| 5 hosts, riding | 143k |
| The same with 2 workers; with 4 workers and 2 log shards | 109k; 90k |

Those runs had a mistake of ours. The per-node handle's `ReadIndex` does not wake the step worker, so a lone read waited
for the next tick: the one-client case showed a read p99 of 100 ms. With the node host's method that is 1.7 ms, and
the best setting above gave 138k, so it had not held the loaded runs back. Pipelined it gave 1.30M, and one group on Tan 1.12M.

## A spoilt sweep

In one sweep the hypervisor withheld about a core on average, and settings that differ little elsewhere gave from 163k to 303k. Only
four proposals in flight, over two, and riding reads with 4 KiB values were chosen from it, so neither is well supported. The benchmark now prints stolen time.

## Keeping up with the store

Each gain that did not belong to the generated code went to the peers too: moving leaders (367k to 454k in the headline case, single runs), the table's prefetching and
loans, and huge pages, which are off with 4 KiB values. [The clients' thread](client-thread.md) is an option, since one run showed no clear gain.

Two changes to the search apply to every system. A run at 70% of the closed loop comes first, so that leaders have moved before a probe counts. A probe of 1.5 s that
fails with a good median gets a second try, because one stall could otherwise cap the whole search. A hold gets none, so no figure rests on a retry.

## Epochs and lagging followers in the live peer

The live peer is to have each of the store's levers that its library allows. The fence it does not allow: etcd's Raft confirms reads for one group at a time.
The other two were built, in the commit "Try epochs and lagging followers in the live peer". All groups propose in one turn of each epoch, and appends to the two far followers are joined into one message for each beat.
Each was drawn at random for 40 s, with seven hosts on seven cores. The figures are on over off:

| Lever | Headline's rate, ±0.012 | Its read p50 and write p50, ±0.015 | Pipelined rate, ±0.019 |
| --- | --- | --- | --- |
| Epochs | 1.007 | 0.91, 1.18 | 1.021 |
| Lagging followers | 1.001 | 0.95, 1.07 | 0.971 |
| A placebo | 1.005 | 0.99, 1.00 | 0.972 |

Neither moves the rate by more than the placebo did, and both move time from reads to writes, which set the peer's p99. So both were taken out again.
I had expected the store's 4% from the laggards. The likely reason is that the library still makes a message for each follower and entry, so only the sending and the followers' steps are saved.
