# A machine went back unnoticed by all the time in which it was cut off

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** A machine of `tickets` was cut off from the other two, and gave ten tickets. It lost power, came back on a snapshot, and gave them again. The manual spoke of 100 ms.

**Cause.** No reply waited for a referee.

**Fix.** Where a group is one node, outputs wait until one referee has the position of their flush. [The decision](../weighing-referees.md) has the cost.

**Test.** `TestALoneNodeConfirmsOnlyWhatARefereeHasHeardOf`. `TestANodeOfTwoConfirmsOnlyWhatARefereeHasHeardOf` is expected to fail.

**Open** for embedded hosts, and for groups of several nodes that do not arm their witnesses. The same wait would close it, and was not tried there: it would stop each design whose last node is meant to go on alone, and each program whose neighbour has ended.
A referee also flushes what it hears only once a second, so it can forget that much if it loses power too.
