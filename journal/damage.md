# What a bad disk may cost

Three faults of release 0.2.0 were each reproduced on real file systems first.

## A failed flush

**Problem.** When `fdatasync` fails, Linux marks the pages as clean and goes on showing them. Recovery read them, flushed, and
wrote on behind a hole. Twenty writes that were acknowledged later were gone once the pages had been evicted. The simulated disk kept such pages dirty, so it never saw this.

| Option | Verdict |
| --- | --- |
| Evict the log before reading it | Eviction is only advice, and it drops events that a kill has not lost. |
| Read with `O_DIRECT` | The same loss, and not every file system has it. |
| Rewrite only if the witness was erased | A kill between the failure and the erasing defeats it. |
| Always rewrite what no flush is known to cover | Chosen. Each block says how much was unflushed, so this is only the last few blocks. The bytes are those that were replayed, not a second reading. |

## Rot

**Problem.** One flipped bit in a checkpoint blanked every node of its host, and one in the log rolled them all back. Five bits emptied five groups of five.

For checkpoints it was enough to give up nodes one by one. The log is harder, since a bad block does not say whose events it held.

| Option | Verdict |
| --- | --- |
| Replay past the hole, and let the steps' digests show who is hurt | They have 16 bits, miss lost events that are not steps, and speak only after the state is spoilt. |
| Each block lists the slots of the one before | A busy host has most nodes in most blocks. |
| Correct single bits from a CRC | Disks lose sectors, not bits. |
| A check on each chunk, chained to its node's last | Chosen. The node's next chunk shows that none was lost, and whole chunks can be picked out of a bad block. |

Stepping over every hole would be wrong too: a power cut leaves holes, and each would cost the host's earlier recording. So a hole counts as rot only if a later block, a checkpoint or the witness shows that it was once whole.

In 800 single flips across a log of four nodes, half of them with a reboot, none cost more than one node.
The check costs about 5 ns for a chunk of 40 bytes, 20 ns for 400, and 50 ns for 4,200, on a busy machine. Hosts of one node have none.

**The scrub** reads only what recovery would. Mending from the nodes' own memory needs no protocol, and asking other replicas would have put some in the runtime.
Its rest was first nine times the time that a pass took, which a busy machine stretches without bound. It now follows from the bytes.

## A full disk

**Problem.** Old segments went only below 5% free, which on 1.5 GB is less than a checkpoint of 100 MB. Four of five hosts died within 80 s.

The budget now keeps room for the next checkpoint, taken as the last one plus twice the node's events since. That is far too much for a load that overwrites: the same run used
30 to 50% of its disks. A closer guess would keep more recording, but one that is too low fills the disk under the log.

The first version slowed the loop only while a checkpoint was being written. In the simulator, a slow deletion let the log run past the budget, so nodes now wait for any work that makes room.
One turn's block is still assumed to be small beside the budget.

## Memory for recovery

A checkpoint was read whole and then decoded, so nodes that ran in 580 MB needed 1.0 to 1.5 GB. Mapping the file was ruled out, since resident pages count all the same and a kept string would dangle. `wire.Reader` now refills from a stream. A plain call on its slow path
cost `Byte` and `Uint` their inlining, which passing it as a parameter keeps.

| Five nodes, resident MB | Under load | Peak of a restart | At rest after it |
| --- | --- | --- | --- |
| 420,000 keys of 1 KB, streamed | 572 to 578 | 584 to 635 | 444 to 456 |
| The same, with no extra headroom for the collector during recovery | 592 to 646 | 522 to 565 | 447 to 454 |
| 2 million keys of 100 bytes, four groups in each host, likewise | 450 to 466 | 365 to 404 | 296 to 304 |

## What the tests found

Each old fault was put back in turn, with 300 seeds of three nodes. The simulator failed 2 seeds without the rewrite, 4 with a whole host blanked, and 5 of its first 253 without the budget.

Five minutes of fuzzing found nothing, in 42,600 recoveries of spoilt folders and 15 million inputs to the readers. 12,000 seeds of the simulator found three faults in the new code:

- A block that failed one read, and was whole after a power cut, led the reader past the place where the log had been cut. Recovery now blanks its length.
- A segment with neither its header nor the copy was silently truncated, and stayed to fail every check. It is now set aside.
- That left a hole, at which checking stopped for good. The segments before a hole now go, as after any damage, and the verdict has a gap.
