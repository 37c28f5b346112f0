# The first sum of outputs after a checkpoint was not compared

It was a false pass, found by reading. No real run is known to have had one.

**How it showed.** A node now and then records the sum of what it has handed to its host. That shows a reply or a letter which changed after its step.
A checker that began at a checkpoint or a saved state skipped the first such sum, and any that covered an output which was held there.

**Cause.** No checkpoint has the sum so far. A check begins 1 MiB of log before its marks, and that was taken to be enough for the check before it to have compared those sums.
It is not on a host that logs more between two sums, or that holds outputs for a slow flush.

**Fix.** The marks have, for each node, the total of the outputs that no recorded sum has covered. The next check takes that over as it passes the marks. If some are still held, it compares once the last has left.
The logs and the checkpoints are unchanged.

**Tests.** `TestTheFirstSumOfOutputsAfterASavedStateIsCompared` has a planted mistake in that sum. `TestRightSumsOfOutputsAgreeWhereverTheStateWasSaved` and `TestOutputsThatWereHeldAtABaseAreComparedOnceAllHaveLeft` have right runs.

**What is left.** The marks of earlier releases lack the total, so the first check after an upgrade can still skip one sum of each node. Outputs after a killed node's last sum have nothing to be compared with.

**Cost.** About 100 bytes for each node in the marks.
