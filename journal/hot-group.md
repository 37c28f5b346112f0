# One hot group on more cores, and fused steps

**Problem.** One pipelined group ran at 0.52 of the hand-written peer. Two designs had only been bounded on paper: taking work off the leader's loop, and fusing different steps.

Rates are from the benchmark's paired mode, one start each unless a row says otherwise, with two standard errors. [Starts differ](against-the-peer.md#why-starts-differ) by more than those.
Instructions were counted by Cachegrind, on five nodes in memory, with batches of 2,048, Zipf keys and 21% writes.

## The group had been running on one thread

The first profile by thread showed the gateway on the leader's loop. A host kept its clients while it "had to queue for a core", and judged that by the mean length of its waits.
A busy loop seldom leaves its core, so the likely cause is that one long wait made that mean large. It also joined its clients between any two bursts.
It now goes by the share of its time spent waiting, and stays apart for 5 s after a burst. The ratio to the peer was 0.61 (0.54–0.69) before, and 0.81 (0.71–0.93) and 0.61 (0.51–0.72) in the next two starts, which also had some of the savings below.

## Taking work off the loop

Each was built, and ran the store. In memory, decoding, digests and puts on a helper gave the same chain of digests as without it. A ratio is the rate with it over the rate without.

| Work | Where it went | Ratio | Kept |
| --- | --- | --- | --- |
| Decoding, hashing and recording a batch | A spinning helper, from when the loop admits it | 1.03 (0.96–1.11), and 1.06 (0.99–1.12) | No |
| | The clients' thread, while the bytes are in its cache | 1.12 (1.04–1.20), and 1.03 (0.94–1.12) | Yes |
| | A spinning helper, from when the clients' thread has it | 1.01 times the row above, both with the outbox | No |
| Digests of replies, 128 at a time while the step goes on | A spinning helper | 0.98 (0.90–1.06) | No |
| Deferred puts that overwrite in place, 250 at a time | A spinning helper | 0.93 (0.87–1.01) | No |
| The first, the fourth and the fifth together | One spinning helper | 1.00 (0.90–1.11) | No |
| Framing, checksumming and sending large messages | A goroutine, during the next turn's steps: the **outbox** | 1.10 (1.01–1.20), in a prototype whose helper spun | Yes |

Digests and puts probably cost the loop about what it costs to hand their cache lines to another core. The two that were kept move work along with bytes that cross anyway, or that never come back.
Both are on only while the clients have their thread. The peer has neither: it has nothing to record, and its clients' thread is as busy as its loop.

Lookups on a helper were not built, because a step's reads must see its own puts between them. Nor was writing the log's block on another thread, which is 6% of the loop.

The outbox takes only messages of lossy links. One of a reliable link could go out on a new connection ahead of those that are being sent again.

## Fusing different steps

After a branch committed, generated code tested the guards of each branch that reads what it had changed, and ran those that read no resource and choose nothing, in the same event.
So `Receive` ran on into `Apply`, `Take` into `Replicate`, and `Listen` into `Answer`. Such an event cannot be replayed, so this is the most that fusion can give. The checker was off.

| Case | With it over without |
| --- | --- |
| Instructions, with batches of 4 | 15,950 over 16,210 |
| Headline | 0.98 (0.96–1.01) |
| Pipelined | 0.93 (0.87–1.00) |

What the scheduler no longer does, the tests of guards do instead. It was dropped.

## Fewer instructions, and fewer stalls

| Change | Result |
| --- | --- |
| Empty fields are coded without a call, a reply joins its run with fewer tests, and a product is checked without a division | 3,360 instructions for a request, then 3,080 |
| A table's lookup makes fewer calls | 3,030 |
| A node's buffers are kept from one large turn to the next. Each small turn had dropped them. | Growing them had been about 4% of the loop. |
| The gateway renders a run of small replies in one pass. The peer has this too. | Replies went from 32% of the clients' thread to 27%. |
| Deferred puts are prefetched level by level, not in the line that lookups use. The peer has this too. | A put into one of 75 tables took 67 ns at best, against 79, in 14 runs each on a busy machine. |
| Go's profile-guided inlining, again | 6% fewer instructions, and no less time. Not kept. |

No digest or encoding changed. Carrying the digests of an `MSET`'s strings on followers would save about 100 instructions for a request, and was not built.

## Where it ended

| Case | Thousand operations a second: the store, the peer | Ratio |
| --- | --- | --- |
| One group | 2,210, 2,830 | 0.80 (0.72–0.88) |
| The same, two starts | 2,320, 3,380 | 0.67 (0.63–0.72) |
| Pipelined | 5,840, 8,970 | 0.64 (0.58–0.71) |
| Uniform keys | 4,830, 7,360 | 0.69 (0.62–0.76). Earlier starts gave 0.72 and 0.64. |
| 4 KiB values | 100, 94 | 1.05 (0.87–1.26). An earlier start gave 1.34 (1.11–1.63), at 190 and 150. |

One group did 1,510 before this work, in a start in which the peer did 2,520. The peer gained from the shared changes too. The other cases show no gain.

On one group both threads are now full, so moving more between them gives nothing. These are shares of each, from one profile.

| Thread | Part | Share | In it |
| --- | --- | --- | --- |
| The loop | `Apply` | 50% | The table's lookups, puts and prefetches are about half. |
| | `Take` | 27% | Queueing and digesting each request, and finding earlier `SET`s |
| | The log's block and its copy | 9% | |
| | Digests of replies | 5% | |
| The clients' | Parsing and routing | 49% | The same as the peer's |
| | Replies | 21% | The same |
| | Preparing batches, and handing them over | 19% | |
| | Sockets | 11% | |

Parity needs a quarter less on both. No function has over 8% of either.

With 120 groups no core is spare, so none of the above applies. With uniform keys an operation takes 1.58 µs against the peer's 1.03. In an earlier profile of that case,
`Apply` had 20%, the gateway 17%, `Take` 11%, the log's block 6%, `Receive` 4%, sending to peers 5%, the scheduler 3%, and the collector 2%. The kernel's other work had 18%.
In the last pipelined run that was 35%, and the largest part of it was files that hold other hosts' copies. In another start, without the checker, the store did 7,680.
