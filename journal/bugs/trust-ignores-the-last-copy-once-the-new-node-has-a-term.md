# `trust` went without an offered last copy once the rebuilt node had a term

**Found by** an independent tester (a model) of [the refusal that guards that copy](repair-strands-a-last-copy.md).

**How it showed.** A repair had begun to rebuild a node, and the other two lost their disks. The removed machine ran, and offered its copy. `trust --accept-loss` of the empty nodes only warned, and the group opened empty.

**Cause.** A named node stands for the copy if it has been given data by hand. The test for that took a term for data, and a rebuilt node has one from the leader's first message.

**A first fix** required the node to have applied something. So has one that has been sent a part of the log, and it passed too.

**Fix.** What a node holds is no longer asked. The new host stands for the copy only if it has fetched it, or runs on a log with the copy's own random number, which a start on an empty disk draws anew.
`trust` then needs the group's fullest node, as after `reclaim`.

**Dropped.** Comparing how far the two go. Only a replay by the design shows that of a copy, and an index says nothing across an earlier `trust`.

**Cost.** `trust` also refuses if the new node had caught up in full, until the resize has ended or the removed machine is stopped. A removed machine that is off can still only be warned of, since it may never return.

**Test.** `TestATrustOfARebuiltNodeAsksForTheRemovedMachinesCopy` in `e2e/resize`, which also puts the copy in place by hand.
