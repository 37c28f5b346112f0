# Batching by policy: epochs, and followers that lag

## The problem

With the fence, a read is one step, so most steps and messages are the writes'. A thin group makes an entry for almost each write, and an entry costs four appends, four acknowledgements,
and a step for each. A commit needs only half of those. Hosts also flushed at times of their own, so an entry that just missed a follower's flush waited for the next.

## The prototypes

On 12 cores of a shared machine, at the headline:

| Prototype | Alone, ±0.04 | All levers without it, ±0.03 |
| --- | --- | --- |
| Writes enter every 2.5 ms, and a host flushes once both neighbours' entries are in | 1.06 | 0.96 |
| Two fixed followers get entries every 20 ms, or when a commit is 4 ms late | 1.01 | 0.98 |
| Epochs of 1.5, 3.5 or 4 ms, against 2.5 | 0.97, 0.99 to 1.03, 0.99 | |

Fixed epochs took a lone write from 0.9 to 2.3 ms. Epochs no longer than the gap between flushes gave 1.86 against 1.62, on a noisy disk.
The neighbours and the eager followers were tables of numbers for groups of five, and nothing was model-checked.

## Epochs

An epoch's length is the gap that flushes had already: 150 µs for each further node that shares one, up to 3 ms. So it follows concurrency and not rate, and a client that waits for each reply never starts one.

| Option | Why not |
| --- | --- |
| Epochs on multiples of the wall clock, with no protocol | Hosts could not choose their own lengths, and would not know when a neighbour's entries are in. |
| Holding writes after the fence | Built first, while the fence kept a port in one order. Once writes could pass it, a sighting was for "the last n requests", and holding some of those would have made it name others. |
| Letting a leader send while its last batch is unflushed, as the prototype did | Not needed: a host joins the next epoch only when its flush has ended. |
| **A mark on each link: begun, stored, needs** | Chosen. It mostly rides with entries or acknowledgements. A host of an earlier release is sent none, and is never waited for. |

## Followers that lag

| Option | Why not |
| --- | --- |
| A link that the runtime may delay | It saves packets, but no step or message. |
| Two timers in the design, as in the prototype | "Late" cannot be a constant: 4 ms is every commit on slower machines. Each group would also choose its own followers, and a host's groups would not share packets. |
| **A detector that names the spare nodes** | Chosen. Its model exists, and may say anything. The runtime has all the timing, and the design has 45 lines with no clock. |

The laggards get their entries with the beat, which sent them a message anyway, or when 256 KiB are owed. A partner is late when it takes over twice the usual time, and 2 ms more, to store an epoch.
The host itself counts as a partner, since a commit without the laggards needs the leader's own flush.

## Counts

The ratchet's headline has 20 groups on five hosts, at 64,000 operations a second. For each operation:

| | Steps | Messages | Packets | Flushes | Bytes of log | Bytes of stream | Instructions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2.41 | 0.949 | 1.68 | about 0.032 | 204 | 126 | 24,800 |
| Epochs alone | 2.15 | 0.941 | 1.76 | 0.037 | 199 | 122 | 25,200 |
| Laggards alone | 2.20 | 0.646 | 1.70 | 0.072 | 198 | 149 | 24,500 |
| Both, with flushes at their own times | 2.11 | 0.641 | 1.67 | 0.072 | 192 | 143 | 23,700 |
| Both, at first | 1.99 | 0.590 | 1.64 | 0.058 | 191 | 141 | 22,500 |
| **Both** | 1.74 | 0.509 | 1.67 | 0.040 | 186 | 137 | 21,500 |

The rows between the first and the last are of the first version, whose bookkeeping cost 1,300 instructions with every lever off. One packet of each row is the reply.

- **Laggards doubled the flushes,** which I had not foreseen. A flush served fewer nodes, so its gap shrank, so it served fewer still. The length now counts whole groups.
  That took a write's p50 in the simulator from 2.9 to 3.7 ms.
- **Packets and flushes did not fall.** I expected both to. The fence's questions are probably most of the packets between hosts, and a ring of hosts probably runs at the shortest length of any.
  At full size the length is at its limit of 3 ms either way. Beginning an epoch only in an iteration that asks a question was not tried.
- **The stream to the checker grew by 9%,** and the ratchet's table with it. An entry is now in two different messages, and the stream has each message's body once.
- **Allocations rose by 5%,** to 0.71 for each operation. More entries have several commands, which is the likely cause.
- **Values of 4 KiB gained 1% of instructions, for 13% more stream.** So a request of over 1 KiB is not held, and makes no follower lag.
- **A lone client paid 11% more instructions** for looking at marks in each iteration. A host that is in no epoch now skips that, and pays 3%.

## Times

`bench levers` at the headline, with five hosts on five cores at a load average of about 100. Each cell has the first version's ratio, and then the last's:

| Lever | Rate, ±0.04 and ±0.03 | Rate for each CPU second, ±0.035 and ±0.03 | Write p50, ±0.035 and ±0.025 |
| --- | --- | --- | --- |
| `epochs` | 1.00, 1.00 | 1.02, 1.02 | 1.03, 1.01 |
| `epoch-flush`: the flush waits for the partners | 0.98, 1.00 | 0.98, 1.00 | 0.99, 0.95 |
| `spare` | 1.01, 1.04 | 1.03, 1.05 | 1.04, 1.04 |

So the laggards gain about 4%, and the prototype's 6% for epochs was not reproduced. In the second run the pooled p99 was 39 ms with epochs and 28 without, though the slices' p99 did not differ.

In the simulator, with 20 groups of 1,000 writes a second and a round trip of 0.5 ms, the longest write took 5.6 ms. It took 10 to 11 ms when a follower's host was killed, fell silent or got a slow disk.
A killed leader left a gap of 12 ms at the median and 14 at most, also when one of the two eager followers died with it.

The flush that waits for the partners looked useless in those closed loops, and nearly went. In an open loop at 85% of that rate it gives a write p50 of 0.78 ±0.06, a read p50 of 0.92 ±0.09
and a p99 of 0.89 ±0.10, for the same CPU. All three levers have lost their switches.

## On separate machines

Ten servers of 4 cores had 30 groups, and the levers were drawn in slices. Each figure is on over off:

| Lever | 95,000 a second: read p50, write p50 | Its rate for each CPU second | 1.5 million: p50 | Pipelined rate |
| --- | --- | --- | --- | --- |
| `epochs` | 0.95, 1.035 | 1.04 | 1.04 | 1.00 |
| `epoch-flush` | 0.98, 1.05 | | 1.02 | 0.99 |
| `spare` | writes 1.086 | | 1.08 | 0.957 |
| `spare`, but not while round trips wait in queues; other machines, ±0.012 | 1.01, 1.01 | 0.99 | 1.01 | 1.00 |
| `epochs` in that run | 0.89, 1.09 | 1.12 | 1.05 | 0.99 |

The laggards gain 4% on one machine and lost as much here. My guess is that delays vary so much that the quickest two of four followers beat any fixed two. So a host whose round trips wait in queues now spares nobody.
Epochs move time from reads to writes, and save processor time at the target's rate, which is why they stay. They cost 5% of p50 at the high rate.
At 1.5 million a second the pooled p99 of that last run was 1.8 s with each lever on or off. Its slices followed each other without a rest, and there was no stall: [the load's pipelines were full](checking-on-a-network.md).

## What it costs elsewhere

For up to a beat, an acknowledged write of a busy group is on three disks, where it was soon on five. The promise was always a majority.
A new leader needs one more round trip to bring its laggards up to date.
