# A replay went back to an old copy, and called a message unsent

**Found by** the audit's `TestReusedSegments`, once, on a busy machine.

**How it showed.** `verify` failed a right run: a node "reads from links message 405 of node 5, which that node never sent".
It had begun from a follower's marks, while the hosts deleted their segments. The verdict also had a `deleted` gap for node 5, in which that message lay.

**Cause.** The folder still had a keeper's copy of each host's first boot. The logs of that moment were gone, so these steps come from a test that gives the same verdict:

1. Host 2's own log reached back to the marks, so the cursor passed over the copy. A round had node 5 start at a checkpoint, in the boot that sent the message.
2. The host deleted that segment before the cursor had opened it. The log now had a hole, and no round had had a block of it, so `hasOvertaken` let the cursor go back to the copy.
3. After the copy, the node went on from a checkpoint of a later boot. A gap takes the end of the boot that was replayed last, which was now the copy's. The boot of step 1 counted as whole, and as having sent nothing more.

It is the kind of [the going back to old forks](replay-goes-back-to-old-forks.md), whose fix had two holes. The second showed when the test was varied.
A copy that ended long ago was not overtaken if its keeper had lately heard from the host. On another branch than the present one, it gave the same failure.

**Fix.** A cursor reads a part's first header before any round can tell the nodes to start there (`readHeader` in `cursor.go`), so a part that is gone by then is never entered.
Once it has been in the host's own folder, a copy is overtaken if it holds nothing as late as the replay, whatever its keeper has heard. What that has heard is still noted, as for any finished copy.
The judge is unchanged, so no read is excused that was not before.

**Not done.** A gap could have taken the end of every earlier boot. That would have made a gap of a message that a whole boot never sent, and left the boots numbered out of order.

**Test.** `TestSegmentsMayGoAtAnyMomentBesideAnOldCopy` in `verify` deletes the segments before each opening of one in turn. Its first case fails without the first fix, and its second without either.

**Wrong guesses.** That a checkpoint had wrong counts of sent messages, or that a host's horizon had passed what was handed out. The copy came to mind last, since the test runs its hosts without a checker.
The first test passed without a fix: in long rounds the cursor looks again before it hands anything out, so the nodes never hear of the part.

**Cost.** None measured.

**An independent tester** (a model) compared 963 simulated cases with and without the fix. Thirteen false failures became gaps, no verdict became a pass, and four passes became gaps.
It saw two older faults, only in simulation, which are open. If another machine deletes an old segment while its header is read at the very end of a check, the run fails with "its last segment has been deleted".
And if a keeper first answers after the replay has passed a boot, what it heard of a lost flush is ignored, so the verdict can be a pass.
