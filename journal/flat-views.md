# Flat views, and loops over batches

**Problem.** Pipelined, the store had 0.62 of the hand-written peer's rate. [An earlier round](steps-and-tables.md) had left two levers unbuilt: views of a value's bytes, and optimised loops.
Prototypes had given each about 1.05.

## The roofline

One profile of 105 groups on 7 cores, at 4.45 million operations a second and 1.57 µs for each. Steps were 35.5% of it, or 560 ns and about 3,200 instructions on all five nodes.

| Part of the steps | Share of the host | The least that it must do |
| --- | --- | --- |
| The table | 9.3% | Three misses for each lookup and each put |
| Hashing | 2.5% | Each string once on each node. Followers hashed each twice. |
| `Take`: recording 1.1, decoding 1.8, the queue 2.3, gathering 1.7, the rest 3.1 | 10% | Read 47 bytes, record them, and fold in one digest of nine terms |
| `Apply` on the leader | 3.9% | Copy the value, and fold in the reply |
| Entries: encoding, recording, decoding and applying | 3.5% | Two copies of 13 bytes on each node |
| Digests of replies, the scheduler, and other steps | 6.3% | |

Generated code and its containers were thus about 17% of a host. With no calls and no copies they might take 7%, which bounds these levers at 1.11. No function had over 1%.

## The instrument

Two runs of one benchmark differed by up to twice. So each variant of the store and its runtime was linked into one program under its own import path, with 15 groups of 8,192 keys and Zipf requests.
The variants took turns, a round of batches at a time, and the cache was swept between the phases of a round. Two copies of one version gave 1.003 (±0.012). Instructions are Cachegrind's, without the allocator.
A ratio below is of the steps' time, with the change over without, so a third of its gain reaches a host.

## What was kept

| Change | Instructions for each request | Time |
| --- | --- | --- |
| A decoded sequence of 8 or more strings is flat: its encoding, and a place and a digest for each item | −4, and −12 more once an operator that picks a string gives its digest too | 0.985 (±0.010) with batches of 200; 0.970 (±0.007) with uniform keys; 0.987 (±0.007) with batches of 30 |
| A macro inside a macro gets its arguments once, and arithmetic on lengths has no overflow check | −23 | |
| A name points into a queue until the last way that uses it, and a table is lent only where it is read | −34 | 0.979 (±0.012), edited by hand |
| A map's last key is found with one call, and a shorter test for overflow | −45 | |
| All of those, with batches of 512 | −118 | 0.969 (±0.013) |
| Decoding adds up a record's digest | −31; −88 on a node whose clients have a thread | 1.007 (±0.008) |
| A batch's hash index shrinks to what the batches need | −2 | 0.987 (±0.009) |
| The head of a short reply is appended at once | −24 | 0.988 (±0.011); 1.003 (±0.005) together with the row above |
| A queue that needs a new array takes three times its length | 0 | 1.003. In one profile of one group, `Take` fell by about a tenth. |

In all that is about 5% of the steps' instructions, and 3% to 5% of their time, or **1% to 2% of a host**. Profiles of a cluster before and after the first five rows did not resolve it,
but for the collector, which fell from 0.8% to 0.6%. The [ratchet](ratchet.md) counts 3.1% fewer instructions pipelined, and 2.6% at the headline. No digest and no format changed.

**The price.** A flat sequence takes two allocations, where a short array came from a slab. So pipelined allocations rose from 0.12 to 0.17 for each operation. The times above include them.
A record with a digest of its own is 8 bytes longer, and pays for that digest even if no edit needs it.

## What failed

| Tried | Result |
| --- | --- |
| Macros in line inside loops: the commit "Write the macros of a loop in line" | −53 instructions, and 0.979 (±0.007). That is 0.7% of a host, for two methods of hundreds of lines. |
| A flat copy of the strings that the leader gathers: the commit "Make a flat copy of the strings that a batch has gathered" | +13 instructions, and 1.002 (±0.006). In a cluster sending fell by 0.15% of a host, sealing rose by 0.35%, and memory was the same. |
| An array of strings with the digests and the encoding beside it, in place of the flat form | 1.000 (±0.016), where the flat form had 0.991 (±0.014). It keeps the collector's work. |
| A second decoder for short requests, with its offset in a register; by hand | −38 instructions, and 0.994 (±0.016) |
| Profile-guided inlining, with the benchmark's own profile | −161 instructions, and no time that separate runs resolved |
| Prefetching a flat sequence at its first item; prefetching the queue before `Apply`; not zeroing a popped item | 0.994 (±0.010); 0.997 (±0.006); 1.002 (±0.006) |

**Wrong guesses.** I expected the 104 bytes of a command, copied into a queue and out of it, to be what views would save. Padding the command by 64 bytes cost 1.004 (±0.007), so a flat *record* has nothing
to gain there, and was not built. I also expected the followers' second hash to be worth its 106 instructions. Reading an item of a flat sequence took nearly all of them back, and what it gains is probably misses.

## What remains

Dropping the digest of the queue's items altogether gave 0.956 (±0.013), and that is the largest single item that an ablation found. The rest is some thirty calls of 20 to 60 instructions each.
The prototype's loops gained by knowing that a stretch has one connection and only plain `GET` and `SET`. A compiler would need a profile of the load to choose such a stretch, and that was not built.
