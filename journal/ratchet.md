# Counting what an operation costs

## The problem

Release 0.3.0 was slower than 0.2.0 at the headline. A dozen features had each cost a little. A paired run resolves about 10%, and CI cannot time anything, so no test saw any of them.

## The choice

`scripts/ratchet` runs the compiled store, the real host, the Redis gateway and the source of the checker's stream in the simulator, and counts. The loads are open loops with their own
random numbers, so a change to the store cannot change its input. Every reply is compared with the right one. It takes about 20 s, and 90 s of CPU.

- **Instructions** are Cachegrind's for a whole run, less those for a run that stops after the warm-up. The collector and preemption are off, since they go by the clock.
- **Allocations** come from a heap profile of every allocation, without those that the simulator or the clients make.
- **Packets** are sends, cut into pieces of 1,448 bytes. They include replies and the stream, and no acknowledgements.

| Tried | Result |
| --- | --- |
| Counting every instruction outside the simulator's own functions | Two runs of one binary differed by 0.6%, all in `pageAlloc.find`, since the heap's address is random. About 8,000 of the headline's 38,000 were the allocator, which mostly served the simulator. Without the allocator's files, runs differ by at most 0.1%. |
| Segments of the default size | The simulator's files are in memory, so one more segment in a run moved instructions by 4%, and a run took 2.7 GB. With 1 MiB segments another schedule moves them by at most 1%. The price is that a segment's header is counted too often: about a tenth of `large`. |
| Counting allocated bytes | Another schedule moved them by 7% at the headline, so they are left out. |
| Callgrind's inclusive costs, to leave out the simulator's copies too | Not tried. It follows the stack pointer, and Go switches stacks. |

The same commit always gets the same schedule. A change that only moves the schedule is like another seed (`scripts/ratchet -first 2`).
Over three other seeds the largest changes were 3.6% for the headline's allocations, 2.2% for its packets, and under 2% for all else.

## A count that varied

The ratchet once failed in CI on a commit that had passed it twice, with the headline's instructions at -1.9% and +2.0%.
The wait for a new cluster asked every node for its report after each event. That was six times the load's instructions, and 1.5 million lookups in small maps, whose cost depends on a random seed.
Both runs of the subtraction had it, so their difference kept its noise. Eight runs of one binary spanned 1,550 instructions for each operation. With a look every 100 ms, sixteen spanned 21.
The table's 21,800 had been a lucky run, and the same code counts 22,240. The limit of 3% is unchanged.

## The replay's count, which rose and varies

One run had `replay instructions` 2.7% above the table's 25,230. Each commit's recordings were then made once, and replayed two or three times.

| Commit | Instructions for an operation |
| --- | --- |
| 875c25e1, which wrote the table | 25,049; 25,375 |
| 9c7ed51e | 25,663; 25,601 |
| 811ce472 | 25,422; 25,613; 25,344 |

**It varies by chance,** by 1.3% between two replays of one recording by one binary, and by 2.2% with that first run. Most of that is in `runtime.mapaccess1_fast64`, probably for the random seeds of Go's maps.
That function takes about 2,300 instructions for an operation in both runs of the subtraction, so their difference keeps its noise: from -222 to +103. Which map it is was not looked for.

**Fixes raised it by about 1.4%,** all before 9c7ed51e. Of about 350 instructions, 236 are in `runWithinBudget`, which goes through the debts of all of a step's audited sites. That loop grew by 5%, as did the sites of the step `run`: from 59 to 62, in cdff4dee, which mends transfers after `trust`.
That commit was found by counting sites, and was not replayed. About 55 more are in the checker's `leave` and `takeUnattested`.

The table now has 25,530, the mean of the last five replays. Only that line was changed, without `-update`. The limit of 3% is unchanged.

## What it cannot see

A simulated turn takes no time, so batches are those of hosts with time to spare, and the costs of a turn weigh more than at saturation. The simulator's own copies of bytes are counted with the store's.
It has no kernel, no collector, no cache misses, no pacing, no keeper and no checker.

## The first counts

For each operation, on all five nodes: release 0.3.0 (`f6e8d74`), and then the commit that added the ratchet. The release's sender needs real sockets, so a stand-in gathered its blocks in the same way.

| | headline | pipelined | large | lone |
| --- | --- | --- | --- | --- |
| Steps | 4.57; 4.63 | 0.172; 0.173 | 6.66; 6.67 | 9.15; 9.15 |
| Messages | 2.16; 2.19 | 0.078; 0.079 | 3.45; 3.45 | 5.04; 5.04 |
| Packets | 2.00; 1.98 | 0.281; 0.240 | 10.67; 9.04 | 9.45; 9.48 |
| Bytes on the wire | 255; 256 | 175; 175 | 6,922; 6,924 | 407; 407 |
| Bytes of log | 222; 223 | 140; 140 | 4,782; 4,786 | 352; 352 |
| Bytes of the stream | 222; 143 | 140; 77 | 4,782; 2,107 | 352; 380 |
| Allocations | 1.34; 1.41 | 0.135; 0.140 | 4.05; 4.18 | 7.35; 7.54 |
| Instructions | 28,290; 31,500 | 7,004; 7,516 | 71,230; 80,530 | 67,830; 74,420 |

So the fixes since the release cost 7% to 13% in instructions, and nothing had noticed. Of the headline's 3,200:

| Instructions | For |
| --- | --- |
| 830 | More hashing, for both of the next two. It is half of the rise in `large` and `pipelined`. |
| 650 | Cutting excerpts and leaving bodies out of them, which saves 35% to 56% of the stream's bytes, except with a lone client |
| 330 | Digests of the messages that are sent |
| 330 | Samples of tables |

The rest is in parts of under 100.
