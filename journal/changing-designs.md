# Changing a design on all hosts or none

**The problem.** `up` had the new binary convert each host in turn. With two hosts, of which one held a value that the new
design lacks, the other was converted, and neither design would start. A kill of `up` did the same: the test that kills it
at twelve moments fails on 0.2.0.

| Option | Why not |
| --- | --- |
| Convert copies of the data folders, and swap them in | It needs twice the disk, and many renames are not one atomic step. The witnesses would have to be swapped too. |
| Convert, and undo on failure | The undo can be killed as well, and recovery cuts and deletes files. |
| Run real recovery on a disk that discards writes | Recovery sets a damaged file aside and tries again, which would never end. |

None of these was built.

**The choice.** A host can already open checkpoints of another design, so nothing needs converting before the commit.
The old binary settles each log, which leaves it the old design's. The new binary loads each checkpoint and writes nothing.
Then one rename, of `bin/node`, commits. The tool holds the hosts' locks from before the rehearsal, so no host can write what it has not seen.
Each host converts as it starts. A conversion is a function of the checkpoint, so one that was rehearsed succeeds.

**Several machines** have no tool that sees all the data, and the documented procedure is only to copy and start. An extra
command to run on each machine first would be forgotten. So hosts vote through their status: a two-phase commit in which
each is its own coordinator. My first version kept the vote in memory. That is wrong: a host could vote, be restarted with the old
binary, and store a value that the new design lacks, after another host had converted on its vote. The vote is now a file, and a host that
has one runs no design until all hosts are fit for that design.

**What it costs.** Each checkpoint is loaded once more on several machines, and twice more on one. A dead machine holds
up a change until the operator names it with `--absent`. Replacing the binary host by host, which worked for designs with the same
messages though no command did it, now waits at the first host. [A rolling upgrade](rolling-upgrades.md) has its own way past `awaitOthers`.
