# Copying logs

**Problem.** Every power cut or lost disk gave the verdict `gaps`, since other nodes had read messages whose sending was only in the lost tail. One run on 40 machines had 4 million of them.

## Two ways

| | Stream | Carry |
| --- | --- | --- |
| How | Each host sends its whole log to one keeper, before the messages that it caused. | Each link carries the sender's unflushed blocks, ahead of its messages. |
| Pipelined rate, against neither | 0.85 (0.76–0.97); in a later run 0.79 (0.74–0.85) | 0.73 (0.69–0.77) |
| Headline rate | 1.06 (0.96–1.18) | 1.02 (0.91–1.15) |
| Real power cuts in which a read lost its sending | 0 of 24 | 0 of 5 |
| Lost disks | 2 of 4 left gaps in the `host` layout, [where the checker had fallen behind or restarted](#on-real-machines) | 1 of 1 left gaps: 17 nodes, 1,693 messages, 139 ms |

The rates are paired closed loops on a 32-core virtual machine, without the checker. Both ways are in the history; the carried one was selected by `INSTEP_CARRY`.

The stream is kept. Carrying is exact by construction, and needs no packet of its own, but a host with seven peers sends its bytes up to seven times, and a lost disk takes all that was flushed and unchecked.
A mix would pay for both.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Unit | A host's log, byte for byte. Its checksums then hold, any holder can answer for any place, and one reader serves all. | Each group's events. That needs a second format, and a send for each group's checker in every turn. |
| After a power cut | The host takes its tail back into shared memory, and recovers as after a kill. | Keeping both branches. The checker would have to go back to a checkpoint at each cut. Branches were built, and removed unused. |
| Keeper | Halfway round the ring, in another zone | A peer, whose socket is written anyway. Neighbours fail together. |
| Receiving | A goroutine that the kernel wakes for 256 KiB, or after 20 ms. The bytes are off their machine once they are in the socket. | Reading in the loop, which wakes it for each block. |
| Port | The admin address, so no folder or firewall needs a new one | |
| One machine | The same stream | Hard links, which are free, and would have made the benchmark measure nothing. |

## Cost

The headline pays nothing that these runs can resolve. With the copy and the checker it was 0.97 (0.90–1.04) of the rate with neither, and 1.01 (0.95–1.08) with replay on the servers' cores.
A later run, of one start on later code, disagrees: 350,000 a second with neither, 325,000 with the copy, and 300,000 with the checker too. That is 7% for the copy, over its limit of 5%.

The pipelined load misses its limit of 10%. A keeper that threw its bytes away still cost 12% (6–17), so loopback TCP alone is over it. Writing to the kernel's cache costs the rest:

| Write, on a busy machine | ns for each byte |
| --- | --- |
| New file, unaligned pieces | 0.62 |
| New file, aligned pieces of 256 KiB | 0.36 |
| Over an old file | 0.13 |
| Direct, 1 MiB | 0.18, and the disk's bandwidth |

The keeper writes aligned pieces, and writes over old files once a log passes 32 MiB a second. Paired runs idle two thirds of the time, so they probably never reach that, and its gain was not measured.

## On real machines

There were 34 servers, since no more could be started: 29 of 4 cores and five of 2, each with an 8 GiB disk. They held 120 groups and 50 million keys, under 380,000 operations a second.
A fault came every 8 or 9 s, and lasted 3 s. A loss was a power cut, after which the data and the copies were deleted.

| | `node` layout | `host` layout, 2 hosts each |
| --- | --- | --- |
| Power cuts of one or two machines | 8 | 16 |
| Gaps that a lost tail caused | None | None |
| Losses, and those that left gaps | 2; at least 1 | 4; 2 |
| Other gaps | Segments were deleted unchecked on several hosts | Three nodes, by the mistake below |
| Events checked; bad ones | 188 million; none | 282 million; none |
| Read p50 and p99, by load machine | 13 to 16 ms, 60 to 69 ms | 9 to 27 ms, 45 ms to 7 s |

So at worst 15 of the host layout's 20 faults were clean, against a goal of 18, and the longest gap was 195 s, against 50 ms.

- The checkers on the machines of 2 cores got no processor time, and ended four minutes behind. One lost disk's copy had been trimmed by then.
- The other loss came eight seconds after its checker's machine was cut. Hosts of 750 MB have no room for checkpoints in their copies on such disks.
- The node layout saturated the machines. Its hosts took 1.4 to 1.8 cores each machine, and the preload took 51 s where release 0.2.0 took 8. No run without the copy was made there, so its share is unknown. That layout sends one more packet in most turns.
- Two of the host layout's five load machines saw a group give no answer for 21 s and 91 s. The others saw at most 1.1 s. The cause was not found; [three are possible](long-outages.md).

## Mistakes

- Each look at a log's end made the kernel read ahead through the segment's unused part: 170 to 350 MB a second on each machine. Only real disks showed it. It was mended between the two runs.
- A checker that started while a host was down began from the copy, found no checkpoint, and never replayed those nodes. It now waits up to 30 s. That was not run again on real machines.
- Two false failures came from the seam with replay: two logs that were found late together, and a node that kept its connections across a lost disk.
