# Where the store's time goes

Release 0.2.0 lost to the hand-written store in three cases of six. Before changing anything, each idea was tried as a throwaway prototype on that
release, with 8 cores for the servers and 8 for the load. The machine was shared and one binary's rate varied twofold in an hour, so systems took
turns in slices of under a second. Figures are medians of paired ratios, with their ranges. **A gain under 10% was not resolved.**
Most prototypes could not recover or be verified.

## The headline case

Microseconds of the servers' cores for each operation, from one profile each:

| | instep, 583k/s | An unreplicated map, 910k/s | Peer, 443k/s |
| --- | --- | --- | --- |
| Sending, with the receiver's TCP and its waking | 6.87 | 6.03 | 7.25 |
| Receiving and polling | 1.25 | 1.12 | 1.25 |
| Other kernel work | 0.81 | 0.45 | 3.18, of which 1.85 is collapsing huge pages at the start |
| The log and its flushes | 1.10 | 0 | 0.49 |
| Steps, or Raft | 1.24 | 0 | 2.25 |
| Table and gateway | 1.02 | 0.54 | 0.97 |
| Links, blocks, the loop and the collector | 0.88 | 0.28 | 0.64 |
| Idle | 0.55 | 0.37 | 2.03, with 7 hosts |

The map reached 1.72 times the peer (1.60–2.11), Valkey without replicas 1.59 (1.47–2.00), and instep 1.01 to 1.23 in five runs. So twice the peer's rate would leave nothing
for replicas, flushes or a recording. Loopback is not to blame: the server runs the client's TCP input in place of its own, at about the same price.
With 2,000 connections and no pipelining, time that is saved turns into smaller batches, which gives part of it back.

| Idea | Rate, against no change |
| --- | --- |
| Blocks in shared memory, and direct writes | 1.02 (0.86–1.19) |
| Steps that take a batch, no digests of edits, lazy followers | 1.05 (0.94–1.15) |
| One round of confirmations for each pair of hosts | 0.99 (0.94–1.19): fewer messages, but as many packets |
| Those three together | 1.06, 1.13 and 1.16 |
| Appends to two followers first | 0.99 (0.90–1.19) |
| io_uring | 1.05 (0.84–1.25) |
| 400 µs between a link's packets | 1.01 (0.87–1.47) |
| At most 24 replies in a turn | about 0.89 |
| Flushes 0.7 ms apart, not 2 | about 0.92 |
| No confirmation of reads, which is unsafe and only a bound | 1.03, 1.15 and 1.24 |

## Pipelining, and one group

On its five nodes a read cost 2 steps and 32 bytes of log. A write cost 6 steps, 663 bytes of log, and 28 hashes of 1,460 bytes in all.

| Prototype | Pipelined | One group |
| --- | --- | --- |
| Fusing consecutive steps | 1.06 (0.91–1.44) | 1.13 (0.96–1.33) |
| One hash of a turn's outputs, which would miss a wrong edit that is later overwritten | 1.17 (0.89–1.39) | 1.28 (1.15–1.44) |
| Batch steps and packed entries | 1.25 (0.98–1.93) | 1.09 (1.04–1.70) |
| Those last two, bulk replies, direct writes and fewer collections | 1.36 (1.15–1.63) | 1.70 (1.04–2.08) |
| Also only the last `SET` of each key in an entry | 1.96 (1.31–2.24), and 1.68 in another run | 1.91 (1.62–2.17) |

With everything the store had 1.17 to 1.33 of the peer's rate when pipelined, and 1.11 on one group. Once the peer too dropped overwritten writes, and had a
thread for its clients, that was 0.81 and 0.90. Dropping writes rests on skewed keys and deep pipelines. Lazy followers gained nothing.

## Values of 4 KiB

The disk had been the suspect, wrongly: both stores wrote about 5,800 bytes for each operation. Decoded sequences kept whole link frames alive, so 0.4 GB of data took 4.6 GB,
and the growing heap cost page faults and huge pages.

| | Against the peer | Resident |
| --- | --- | --- |
| Unchanged | 0.81 (0.69–0.96) | 4.6 GB |
| No frames kept | 1.03 (0.98–1.08) | 1.3 GB |
| Also direct writes | 1.11 (0.98–1.21) | 1.7 GB |

## The instrument

Six searches of the unchanged store gave headline ratios at 20 ms from 0.54 to 2.31, which is why [the benchmark](../bench/README.md#the-paired-mode) has a paired mode.
In one pipelined search no rate held at 20 ms although the closed loop was steady, which pointed to [stalls](stalls.md).
