# What the store did for each request that the peer does not

## The problem

After [batches](batches.md) the store ran at 0.37 of the hand-written peer on one group, and at 0.56 to 0.84 with 120 pipelined groups. No function had over 6% of a profile.

Rates on the virtual machine drift too much to compare two profiles. Both stores have the same gateway, though, so its time for reading requests
(`conn.Received`) counts operations. Below, that time is 100 **units** for each operation, and a unit is about a nanosecond. Each figure is from one profile of 3 s.

| Pipelined, all hosts | The peer | The store before |
| --- | --- | --- |
| Taking requests | 46 | 190 |
| Applying entries, without the gateway's work on replies | 126 | 151 |
| Other steps and the scheduler, or Raft | about 25 | 85 |
| Checkpoints and tidying | not measured | 70 |
| All | 520 | 873 |

## What was removed

| What the store did | Change | Where |
| --- | --- | --- |
| Looked each riding read's key up twice, first only to bound the entry's replies | `slim` says that no value in the table is bulky, and then `Take` looks nothing up. A prefetch in a loop is made only if the boolean variables that guard its lookup allow it. | Design, compiler |
| Found an entry's earlier `SET`s in a tree of strings | A map that a loop empties has a hash index, until something asks for its order. | Compiler, `data` |
| Kept, digested, released and passed on each reply by itself | **Replies in bulk.** Consecutive replies to one connection are one output. Each is still digested alone, so recordings did not change. | `node`, `front` |
| Decoded, digested and kept a record of 104 bytes for each write, on each follower | **Packed entries.** An entry's plain `SET`s are one `MSET`, so a write is two strings. | Design |
| Built each appended record on the stack, and stalled on copying it | The setter builds it in the sequence. | Compiler |
| Collected garbage four times a second, and paid for write barriers meanwhile | Once a second, for up to 128 MiB more for each busy host. The peer already had about twice the memory. | `tune` |
| Scanned all deferred puts whenever one shared a byte of a key's digest | They are chained. The peer has this too. | `table` |

On one group the leader's loop went from 424 units to 301, beside a clients' thread of 213. With 120 groups, steps went from 427 units to 317.
Packing took `Receive` from 47 units to 23, and allocation from 39 to 23. Its rate was 1.15 times that without it (0.98–1.33), in a run that filled the disk, and 0.93 (0.73–1.19) on one group.

Checking 1.2 million pipelined requests took 2.3 and 2.4 s of user time, against 2.6 and 2.4 with the design before, on a busy machine.

Three other forms of packing were rejected on paper. Decoding a sequence only when it is applied allocates as much, later. Decoding into scratch memory needs a proof that
no part is kept. A `Pack` operator in the language would fix an encoding of all values for ever. An `MSET` needs none of these, and no migration.
Its price is that its strings carry no digests, so each node hashes them twice. And a `SET` no longer replaces one across a write to another key.

`slim` is never set again once a value of over 8 KiB was written, short of a snapshot or an empty table. It also starts false in folders of earlier releases. Such a group looks its reads up twice, as before.
A scan at each boot would have slowed every restart, and an exact maximum needs the old value of each write, which defeats deferred puts.

## What was built and gained nothing

Paired closed loops, one start each, with the log's copy on and no checker. A ratio is the prototype's rate over the store's, with two standard errors.

| Prototype | Case | Ratio |
| --- | --- | --- |
| **Fusion:** a branch that stays enabled runs up to 256 times as one event, with one pass of the scheduler. It could not be replayed, so it is only a bound. | Pipelined | 0.99 (0.95–1.03) |
| | Headline | 0.95 (0.93–0.98) |
| **One hot group on more cores:** a further thread for each busy link makes its sends | One group | 1.06 (0.95–1.18), and 1.09 (0.93–1.25) over the store without packing in an earlier run |
| Recording and passing on a long turn in slices of 96 KiB, while they are in the cache | Pipelined | 1.01 (0.96–1.06) |
| Go's profile-guided inlining | Five nodes in memory, on a busy machine | The best runs took 319 and 334 ns. |

Fusion of different steps was [built later](hot-group.md), with other ways to use more cores. The links' threads remove the 14 to 19 units of the loop's sends, which agrees with their ratio.
That was not resolved, and it would need a second way to bound and close each connection, so they were dropped.

## Why starts differ

Two threads that pass one cache line back and forth took about 50 ns for a pass between some pairs of virtual cores, and 230 to 240 between all others.
Of core 0's 31 partners 4 to 6 were near, and which ones changed within seconds. So the hypervisor moves virtual cores among the processor's chiplets, and pinning inside the machine does not pin that.
Every request crosses cores in the kernel's sockets, and on one group twice more between the two threads. This is the likely cause, and not a proved one: placement cannot be fixed from inside, to see the differences go.

Two things in the benchmark also misled. `--retain 256` made three times the checkpoints, which cost 8% of the CPU. With the default retention, four pipelined stores filled an 80 GB disk, and their rates collapsed.

## The headline got slower

Before logs were copied and checked, one start of the headline gave 1.09 (1.05–1.13) of the peer, a lone read 1.03 (0.99–1.08), and one group 0.73 (0.59–0.91).
With both, the headline gave 0.96 and 0.88, a lone read 1.15, and one group 0.52. One group was no faster without them, so that fall is a difference between starts.
In the headline the checker cost 8%, although it ran on the load's cores, and the copy 7%. Without both, the store still had 0.89 of release 0.2.0's rate. [A later profile](headline-losses.md) traced only part of that loss.
A lone read now also waits for the copy's send, which was not measured apart.

## What remains

[docs/figures.md](../docs/figures.md) has the ratios. These are units of the last profiles. The store's had the default retention, and the slices that were dropped.

| Pipelined, all hosts | The peer | The store |
| --- | --- | --- |
| Taking requests | 46 | 108: decoding and hashing, the queue of riding requests with its digests, the recording, gathering |
| Applying entries | 126 | 142 |
| Other steps and the scheduler, or Raft | about 25 | 67 |
| The log's copy on another host | 0 | about 95 |
| The rest: gateway, sockets, disk, checkpoints, collector | about 325 | about 405 |
| All | 520 | 816 |

On one group the peer's limit is its clients' thread, at 205 units, and the store's is its loop, at 316: `Apply` 125, `Take` 104, links and the copy 45, and replies and digests the rest.
No one function has over 6%. Parity needs a third of the loop to go, or steps that run on two cores, where each cache line that crosses costs 240 ns.
With 120 groups all cores are busy, so parity needs the recording, its digests and its copy to cost nothing, or a saving that a hand-written store could not also have. None was found.
