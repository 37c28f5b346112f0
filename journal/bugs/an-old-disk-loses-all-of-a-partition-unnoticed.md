# A machine went back unnoticed by all the time in which it was cut off

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** A machine of `tickets` was cut off from the other two, and gave ten tickets. It lost power, came back on a snapshot, and gave them again. The manual spoke of 100 ms.

**Cause.** No reply waited for a referee.

**Fix.** Outputs wait until half of the host's referees have flushed the position of their flush. A start after a reboot hears a majority of them, and so one of those.
At first that held only for a group of one node that was not embedded, and a referee flushed once a second. It now holds for each host on several machines that cannot catch up from an old disk. [The decision](../weighing-referees.md) has the cost.

**Tests.** `TestALoneNodeConfirmsOnlyWhatARefereeHasHeardOf`, and `TestANodeOfTwoConfirmsOnlyWhatARefereeHasHeardOf`, which was expected to fail before. `TestOutputsWaitUntilHalfOfTheRefereesHaveTheirFlush` has the count.
No test runs embedded hosts through this, or cuts a referee's power before its flush.

**A script that this stops.** The finder's script for [a checker that samples](a-sampling-checker-passes-five-seconds-of-split-brain.md) cuts the third of three machines off, and then asks that machine's node to write. It now gets no reply, which is the fix.
With the two connected nodes in its place, or with `old_disks = 0`, the script ran to its end and was right, once each.
