# A node that missed `trust` won an election with the history that was given up

Found by an independent tester (a model). Writes that were acknowledged after `trust` vanished, or the group never served again.

**Cause.** The trusted nodes went on in terms that absent nodes had already used. So the old log looked newer, and one term could have two leaders.

**Fix.** The order carries a term, which the node enters before it counts as sure. Each run of `trust` takes the first term of a new *era*: beyond those of all nodes that answer,
and beyond the last that the folder gave. The first entry of the new leader is then newer than all that were given up, and the usual rule of elections does the rest.
[A returning node drops what differs](trust-returning-node-acks-what-it-lacks.md).

**Tests.** `TestANodeThatMissedTrustTakesTheNewHistory` and `TestEachTrustHasALaterTerm` in `cluster`; the check `trust.cfg`, with the plant `trust-keeps-its-term`.

**Dropped.** Letting the node add a fixed number to its own term: two runs of `trust` on emptied disks would pick the same one.

**Cost.** After `trust`, terms have 14 digits or more, in `status`, messages and entries.

At first, two runs that nothing connects were [ordered by the clock](trust-is-ordered-by-a-clock.md).

**The tester's script** follows no redirect. In 1 of 56 runs without the trigger, its last `GET` got `MOVED`, as the lead went back to the first node, and it called that the bug.

**Since then.** e50cc4a2 gave each run of `trust` an incarnation, and deleted a test that is named here. `TestErasAreOneHistoryIfEachFollowsTheOneBefore` and `TestEachTrustFollowsWhatItKnowsOf` test the new rule.
