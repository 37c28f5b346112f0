# Loading a batch's keys when its lookups begin

## The problem

In a profile of the pipelined case with uniform keys, the table took 15.5% of the servers' CPU: 9.2 for reads and 6.0 for puts. That was about 270 ns for a read, although reads were prefetched.
All figures here are shares of profiles of 4 s, on seven cores of a busy virtual machine. Rates there drifted by half, and two profiles of one binary gave the table 8.5% and 8.4%.

**The roofline.** A small C program read random 128-byte entries in 128 to 512 MiB.

| ns for each | Huge pages | Small pages |
| --- | --- | --- |
| One miss after the other | 209 to 242 | 301 to 385 |
| Prefetched 4 entries ahead | 24 | 26 |
| 32 ahead | 9 to 11 | 9 to 12 |

A lookup has three dependent misses, so it costs over 600 ns alone and could cost about 25 in a long batch. Nothing stays in the cache from one turn to the next: a turn touches several MiB, and the shared level answered no faster than memory.

**The cause.** A queue announced its first 24 keys as they were appended, in `Take`. `Apply` read them milliseconds later, cold, and a batch has only 60 to 100.
The line that staged the loads also left its last ten keys unfinished, and its lags of 3 and 7 keys were shorter than a miss.

## The choice

Announcing a key now only lists its digest. The first lookup starts the loads, and later ones keep them 8 to 32 keys ahead, so a list that nobody follows costs no miss.
A loop lists all its keys before it begins. Any other step lists 32 when its queue moves on and none is left. The table no longer needs to say whether it is being read.

| Share of the servers' CPU | Before | With lists | And with [huge pages](#huge-pages) |
| --- | --- | --- | --- |
| Uniform keys: reads, with their announcing | 9.2 | 4.7 | 3.6 |
| Uniform keys: puts | 6.0 | 6.2 | 4.6 |
| Uniform keys: all steps | 40.2 | 37.8 | 32.7 |
| Headline: reads | 2.6 | not run | 0.9, while pages were still being made |

A table keeps its longest list, which is 16 bytes for each key and at most 4,096 keys. `Take` lists keys that it mostly only queues. The live peer lists its keys in the same way.

## Huge pages

Eight seconds into a load, 39 of a host's 410 MB were in huge pages. The collapser rested 19 times the *wall* time of each page, and it [gives way](slow-turns.md) to a loop that never sleeps.
With no rest the heap was done within 4 s. The steps then took 2.20 times the kernel's sends, against 2.51: about 7% of all CPU.

It now rests until its process has used 19 times the CPU that the page took, or is idle for 10 ms. Under an unbroken load it so takes 5% of the CPU for about 40 s, where it took 2% for minutes.
Meanwhile it gains about what it costs. A first version took a twentieth of a *core*, which was 11% of a half-busy ledger whose heap kept growing.
Most of a page's cost is the hypervisor's first touch of each page. Advising the heap before it is touched would move that wait of 3 to 8 ms into the loop, so it was not tried.

## Cells

The commit "Keep entries of one size in cells at their slots" gave each slot of a uniform page a cell, and loaded a key's first cell together with its slot.
A prototype outside a cluster had halved a lookup that way. It had no pages, and its tags stayed in the cache.

| Two profiles each, uniform keys | Packed | Cells |
| --- | --- | --- |
| The table's share | 8.5, 8.4 | 10.2, 9.9 |
| Bytes for each key, beyond key and value | 26 | 111 to 132 |

The slot must still be read, since a quarter of the keys are not in their first cell, and for those the early load is wasted. The table is also twice as large. So cells were taken out.

## Searching once

With pipelines of 1,024 the batches are long, and the two searches of a page's slots were 4.4% of the CPU: one for the prefetch, and one for the lookup. No predictor knows their length.
Copies of the package took turns as below, with visits of 150 puts or 600 reads. Each figure is the mean of four runs.

| Against no change | A put | A read | |
| --- | --- | --- | --- |
| The lookup first tries the slot that its prefetch found | 0.91 | 0.90 | Kept |
| Twice the slots | 0.85, 0.90 | 0.84, 1.01 | It would take about 8 more bytes for each key. |
| Four slots are compared with no branch | 1.06 | 1.04 | |

## What is left

Half of what remains is waiting at the start of a batch, for the directory, the pages and the first slots. Only loads from an earlier node's turn could hide that.
At the headline all reads now take 0.9%, so that bounds the gain of prefetching keys across nodes. [Prefetching the next nodes' fields](steps-and-tables.md#what-failed) had gained 0.4%.

Profiles above were of pipelines of 128, but for those under "Searching once". With 1,024 and uniform keys, an operation took 1.24 µs, in these shares. It was 3 to 7 s into the load, with `--retain 256`, which makes many checkpoints.

| Part | Share | The least that it could be |
| --- | --- | --- |
| The table | 11 | About 4: 1.8 lookups at 25 ns |
| The rest of the steps, with their digests | 22 | |
| The gateway | 7 | [About 2](shortcuts.md#what-failed-or-was-left) |
| The log's copy and its keeper | 19 | The peer has none. |
| Checkpoints, tidying and the scrub | 10 | |
| Making huge pages | 5 | 0, once they are made |
| Sockets, links, the log and the rest | 26 | |

So a perfect table and gateway would gain an eighth, and parity needs more. One paired start of 12 rounds then gave 0.82 (0.69–0.97) of the fixed peer's rate pipelined, and 0.56 (0.44–0.73) with uniform keys.
The CPU for an operation was 1.38 and 1.67 times the peer's. A start of 8 rounds twenty minutes earlier, with slices that stalled for both stores, had given 0.59 and 0.53.

Two more changes gained nothing, and were not kept. Three copies of the package took turns in one process, on 60 cold tables, with visits of 25 puts or 80 reads. These are three runs on a crowded machine.

| | A put, ns | A read, ns |
| --- | --- | --- |
| As it is | 156, 119, 137 | 148, 109, 128 |
| Up to 255 deferred puts, loaded in a pipeline of lots of 32 | 157, 130, 140 | 155, 120, 125 |
| And a search that compares four slots with no branch | 166, 132, 143 | 171, 124, 142 |

In a cluster the first gave puts 6.2% against 6.1. I had blamed the start of each batch, and then mispredicted probes. A put that took 70 ns at one moment took 140 at the next, so other users of the memory or the core set the pace.
