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

Nine more are in the generator's own source. The test builds it once with an overlay, and it writes the design once for each bug. Only one host runs that code. Two plantings were
bad tests again: an escaped write that only disabled a later step, which is legal, and `>=` for `>` at a bound that the run never met.

**A design's own macros.** Which of two concurrent messages reached a mailbox first is not recorded. Giving each write to the model as late as causality allows
avoids a search over orders in the usual case, and still refutes one order across all senders. It does not check bounds on a queue's length fully. The
failure hides the rest of a verdict, which is why `--skip-macros` exists.

Executing every other macro would fail correct runs. An input's macro lists the model's workload, and a perfect detector's variable is set by a death that no step records. So those
are left out, and named. For a variable that nodes share, the clock's order is one possible order: if it fits the run is legal, and if not I report a gap and do not search for another.

**Trying to get a false pass.** I damaged a stopped cluster's folder in 41 ways, each with and without its witnesses, and interrupted a follower. Ctrl-C gave `pass` after 15% of a recording,
and another cluster's checkpoint file went unnoticed; both are fixed. Three kinds of change still pass and are documented: missing checkpoints, bytes after a finished segment's last block, and all hosts put back to one
clean stop with no witness.

## What a mark vouches for

Progress was at first one number in each host's data folder. Tests showed that it gave three false passes: `--follow` over a log that had already
lost its beginning marked all of it; a gap vanished with its segment; and after a log was cut back, the number covered other events. It also
went with the disk, so a lost machine's checked messages were all reported as unrecorded again.

Lowering the number in recovery was not enough, since a follower that is behind can write it again afterwards. A mark now holds the log's chained checksum
and the gaps, and lives in the checker's folder. One mechanism serves a replaced disk, a new `--remote` and deleted segments.
At first a follower went back to the oldest segments when a disk was replaced. On a live cluster with 16 MiB retained those were deleted under it, and it died.
It now resumes at the last checkpoints before its marks. The number in the data folder now only feeds the host's warnings.

## A billion events

The run had 233 million operations, 1,309 million events and 45.6 GB of log; docs/recording.md has the commands and the table. It passed at the first try, and
the checker was not changed for speed.

| Run | Cores | Page cache | Wall, s | CPU, s | Peak, GiB |
| --- | --- | --- | --- | --- | --- |
| Full, with timing added to each round, load average over 100 | 16 | mostly warm | 246 | 1,277 | 8.8 |
| Full | 32 | cold, warm, cold | 94, 84, 84 | 1,699, 1,522, 1,604 | 8.8, 8.9, 9.1 |
| A ninth of the events | 32 | cold, warm, cold | 15.9, 15.5, 16.0 | 233, 220, 230 | 7.3, 7.1, 7.3 |

No run had the machine to itself: the load average was 15 before the first timed run and 31 to 43 afterwards, and the checker got about 18 cores' worth. Cold means that
no byte of the files was in this machine's page cache; what the hypervisor cached is unknown. 9.3 times the events took 5 to 6 times as long and 7 times the CPU. Both runs
load the same million keys and compare 600 checkpoints, and the short one has more kills for its length.

I guessed that the leader of the hottest group would bound the time, and that memory was leaking. Neither held. Over the first 200 rounds the slowest node of each took 1.8% of the replay's CPU. The
live heap was 1.7 GB from 120 to 240 million events: half is the tables, and a fifth the evaluator's closures, which each node compiles for itself.

**Bytes.** Keys were counted in the files: 432.5 million, against 432.4 million for one copy of each read and five of each write. Without keys and values 12.0 GB remain, or 9.2 bytes an event
against a target of 8. A read request has 13 such bytes, of which 3 are a sequence number that replay could work out. That alone would save about 0.5 bytes an event, so the format was left as it is.

**Cost at peak.** Samples from `perf` were sorted by their call stacks, with inlined code placed by its source file. All hashing called from generated code counts as digests. Digests and events took 6.1% and 6.9% of the hosts' CPU in
two runs, and 14.0% and 14.5% with the writing and zeroing of the log. How much of that writing a plain write-ahead log would do too was not measured, so the target of 10% is not shown to be met.

## Bytes per event

The target is 8 beyond keys and values, and version 1 took 9.2. Version 2 puts a step's branch in its tag, and gives one byte to a request that
follows the last on its connection. Every version 1 log is also a version 2 log, so there is one reader.

I expected about 8. A full run has 9.0. Its batches differed, with 5.1 events for each operation where there had been 5.6, and its bytes for each operation fell from 195 to about 186. Reckoned from the counts of
steps and messages, about a third is messages' fields, and 2.6 bytes are the tag and the digest. A digest of one byte would just meet the target, and name the wrong
event once in 256 faults. Coding each message against the last of its lane would too, at the price of a second encoding for every type. I did neither.

## The cost of recording

Shares of a profile had put it between 6% and 15%, which could not be held against a target of 10%. So I measured a patched build: `Tx.Mix` does nothing, the generator takes no
digests, a step that wrote nothing durable leaves no event, and nor do flushes and releases. It cannot recover, and is not kept. Pipelined, it gave 3.00, 3.01 and 3.02 million
a second against 2.55, 2.76 and 2.90, so 8% by the medians and 4% to 15% by run. Each recording run came straight after a heavy one of 4 KiB values, which may count against it.
