# The trace checker

**Problem.** Check 600 nodes and 10^9 events in bounded memory, and name the causally first bad event, through restarts and lost disks.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| One thread for each group, merging its logs by clock | Simple, but one busy group gets one core. |
| Each log by itself, then a chained digest for each link | A link loses messages, so the two ends' chains differ in a correct run. |
| Rounds that end at one reading of the Lamport clock: nodes in parallel, then each group's messages one by one | Chosen. A round's end is a consistent cut, so invariants need nothing more, and the first round with a failure holds the first failure. |

Across machines the logs cannot be read in step cheaply. Each machine reports its digests at its own pace, and a read is judged once every
other log has passed its clock. A test requires the same verdict from both ways.

**A read of what was never sent** is the hard case. It is an invented message, or its sender has lost the end of its log. The checker decides
by what the sender's log shows next: a boot without a witness, or an end without one, makes it a gap.

**What was wrong.**

- After 16 boots, a node's old messages were dropped while the round was still being replayed, before their reads had been judged. A crash loop gave a false gap. The simulator found it.
- A wiped host's gap was noted when its first boot was replayed. The other logs read its lost messages earlier than that, so with more than one round those were called invented. A test with 200-byte rounds and a chaos run both found it. The checker now looks ahead to each log's first boot. The tests of verdicts now mostly run with tiny rounds too.
- After a lost answer, a machine read its log again from the start, and the coordinator never pulled from it again because it had been ahead. A test hung.
- The first diagram showed each node's last twelve events. Under load those were all `Apply`, with no arrow between them. It now picks events that sent or read.

**Planted bugs.** 33, in the operators of generated code, in steps, links, ports and recovery. The expected event comes from running the
same seed without the bug and taking the first record that differs. Three of my first plantings were bad tests, not misses: two acted on all nodes at once, so several
events were first, and now a bug acts in one node; one changed only timing at first, which is legal, and was dropped. A fourth, a revived log entry, was
overwritten before the boot, and in its second form was refused by recovery's own digest check; it is now planted after recovery.

**A design's own macros.** Which of two concurrent messages reached a mailbox first is not recorded. Giving each write to the model as late as causality allows
avoids a search over orders in the usual case, and still refutes one order across all senders. It does not check bounds on a queue's length fully. The
failure hides the rest of a verdict, which is why `--skip-macros` exists.

## What a mark vouches for

Progress was at first one number in each host's data folder. Tests showed that it gave three false passes: `--follow` over a log that had already
lost its beginning marked all of it; a gap vanished with its segment; and after a log was cut back, the number covered other events. It also
went with the disk, so a lost machine's checked messages were all reported as unrecorded again.

Lowering the number in recovery was not enough, since a follower that is behind can write it again afterwards. A mark now holds the log's chained checksum
and the gaps, and lives in the checker's folder. One mechanism serves a replaced disk, a new `--remote` and deleted segments.
At first a follower went back to the oldest segments when a disk was replaced. On a live cluster with 16 MiB retained those were deleted under it, and it died.
It now resumes at the last checkpoints before its marks. The number in the data folder now only feeds the host's warnings.
