# `verify --lost` failed a right run once the lost machine was removed

**Found by** an independent tester (a model) of the checker.

**How it showed.** After `resize --remove`, the listed loss of host 2 was laid on the new host 4, and called unexplained.

**Cause.** A node's whole past is read as that of the host which it is on now.

**Fix.** A listed host also stands for those to which its nodes have moved. So it excuses a later loss of theirs too, which still shows as a gap or a lost tail: a log's headers name only its first host.

**Test.** `TestADeadMachinesNodesAreRebuilt`, in its last lines.
