# Cheaper steps and tables

**Problem.** Pipelined, the store had 0.56 to 0.70 of the hand-written peer's rate. Steps and their digests were 40% of a host's CPU:

| Part | Share | In it |
| --- | --- | --- |
| `Apply` | 17% | The leader's lookups 6 and puts 1.5; the followers' puts 3.6 and hashing 0.9 |
| `Take` | 12% | Decoding 2.6, queueing with its digests 2.5, gathering `SET`s 2.3, recording 1.3 |
| `Receive` | 3% | Decoding 1.1, digests 0.9 |
| Digests of replies | 2.6% | At the step 1.2, and as they leave 1.4 |
| Samples of tables | 1.6% | It was 1.7% at the headline. |

A request costs the host about 1.2 µs, so 100 instructions are under 1%. The least for a read is one miss for its slot, two for its entry and two hashes, or perhaps 60 ns. The steps take about 480.

## Prototypes that came first

They edited the store's generated Go by hand. A figure is operations for each CPU second, with the change over without, ±0.02 pipelined and ±0.03 on one group.

| Prototype | Pipelined | One group |
| --- | --- | --- |
| No digests of edits, which promise 3 rules out | 1.04, 1.06 | 1.08 |
| `Take` and `Apply` rewritten for runs of plain `GET` and `SET` | 1.04, 1.05 | 1.05 |
| A command as a 32-byte view of its encoding | 1.05 (0.98–1.13) | |
| Listing the puts of an unread table: with those views; with decoded entries | 1.05; 1.00 | not run; 0.98 |
| Scratch shared by a host's nodes: with views; without | 1.03; 0.99 | |
| Prefetching in blocks | 1.02, 1.01 | 0.99 |
| Messages that reach the log without passing through the node's recording | 1.01, 0.98 | 1.04 |
| Cells of exactly 128 bytes at their slots, with a fifth more memory, outside a cluster | A read took 14 to 28 ns, against 29 to 53. | |

## Measuring under 1%

The machine's load average was 50 to 330, and [switching levers](levers.md) resolved only 6% on it. Two other instruments did better.

- **By turn.** Each turn drew three switches, and ran its steps under one of eight functions that were named after the draw. One profile then has both sides of each switch, for every function.
  That resolved 2% to 3% of the steps' time, and 0.1% of a host within one function. It cannot see a cost that comes in a later turn.
- **Tables alone.** Copies of the package took turns, 8,192 operations at a time, on 45 tables of 8,333 keys. Two copies of one version agreed within 2%, but only once the whole heap was in huge pages.

## What was kept

| Change | Its own gain |
| --- | --- |
| A run of replies is hashed whole, at its step and as it leaves. Its replies are hashed again only if the two differ. | At the step and as they leave, 2.6% of a pipelined host and then 2.0% |
| A table with 16 edits since the last call is sampled once in 6 to 11 calls. A quiet one still gets its whole round. | 1.6% of a pipelined host, and then 0.4% and 0.7%. At the headline 1.8%, and then 0.3%; 1.5% in a run at a third of the rate. |
| The stream names a message by the digest that its node made. | One hash for each destination; not measured alone |
| An entry is padded to whole cache lines if that adds at most a sixteenth, and a lent read skips the table's memory of its last key. | Tables alone: a leader's operation 72 ns to 64 with Zipf keys, and 94 to 79 with uniform ones; a follower's put 111 to 98, and 126 to 120 |
| A deferred put prefetches its key and value. | 0.75% of a pipelined host |
| A loop announces keys to a table only while lookups follow. | 2.2% of a pipelined host, and then 0.5% |
| A batch's items and its hash index come from a pool. | 0.98 (±0.02) of the steps' time pipelined, and 1.01 (±0.03) at the headline |
| Sequences of strings are decoded in one call, symbols in line, and a result's zero fields are not written again. | 40 instructions for each request |

The prefetches save time and cost instructions. With all from the deferred put's row down, the [ratchet](ratchet.md) counts 1.2% more at the headline, and 1.2% fewer pipelined.
The first four rows had taken the pipelined count from 7,514 to 7,295.

The padding costs 5 bytes for a 20-byte key with a 100-byte value, and does nothing for most other sizes. A busy table's round is about 8 times slower, so there a wrongly stored value is more often found by a checkpoint than by a sample.

**A wrong guess.** Comparing keys took 0.8% of a host, and I blamed the table's entries. The cold key was that of a deferred put: since [strings carry their digests](hashing-once.md), nothing had touched it.

**Three losses that only profiles showed.** Once `Take` could answer a read at once, the compiler announced every read's key there, though nearly all pipelined reads wait for a write.
And the first quick read went round the code that starts the loads of a short batch. With that mended, a third of a pipeline's lookups searched the line for the end of their batch, which took 1.1% and now takes 0.35%.
No test or count noticed any of them.

## What failed

| Tried | Result |
| --- | --- |
| A table that nobody reads lists its puts, and makes the last of each key: the commit "Let a table that nobody reads list its puts" | Tables alone, a follower's put with its hashing: 90 ns against 98 with Zipf keys, 115 against 120 with uniform ones, and 156 against 123 in a table of a million keys. In a cluster, 1.06 (±0.06) and 1.02 (±0.08). Puts are under 4% of a host, so those are mostly noise. |
| Lookups prefetched in blocks of 8 | 64 ns against 56, and 84 against 76. A burst of prefetches stalls, where a line of them overlaps with work. |
| Puts prefetched in the lookups' line | 129 ns against 79 |
| Prefetching a node's log, queues and table before its turn | 1.03 (±0.03) of the steps' time. The stalls moved into the prefetches, which probably wait for page tables. |
| Prefetching the next nodes' fields, variables and first resources: the commit "Prefetch the next nodes and a put's strings, and no keys that go unread" | 0.95, 0.98 and 1.00 (each ±0.03) of the steps' time at the headline, and 0.97 (±0.02) pipelined. That is about 0.4% of a host, for 3.8% more instructions. |
| Prefetching only the variables, since the gain had been in the tests of guards | 0.98 (±0.02), beside two placebos of 0.99. Those tests fell by 0.12% of a host, and the prefetch took 0.2%. Their misses are probably on the resources. |
| Prefetching its buffers, or its first messages | Not resolved |
| Inlining more, with `-gcflags=-l=4` on the generated package | 52 instructions of 7,255 |

The listing pays only if a follower need not read its entries, and a digest for each put makes it read them. The keys that it saves are the hot ones, which were in the cache.

## What was not built

Views, loops and the digests of a sequence's strings were [built later](flat-views.md).

- **Views of a record's bytes.** A command's arguments are a sequence that any operator may index. The prototype decoded them anew at each such use, through a global cache. A sound view needs an index, and so
  a second type of sequence throughout the generator. By the profile it would save a follower's allocation, 0.6% of a host, and about 1.5% in the leader's queue.
- **Loops that are rewritten whole.** The prototype knew which commands are common. Tests that a loop cannot change cost two instructions each, so hoisting them gives nothing. Its gain came from some
  fifteen calls of 12 to 30 instructions each, and inlining them all would undo [one method for each macro](generated-code.md).
- **One digest for a step's run of replies,** which would save about 1.2%. It needs a new format, and both ways in the checker and in recovery.
- **Digests carried by each string of a sequence.** At most 0.9%, less two allocations for each entry on each follower.
