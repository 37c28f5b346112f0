# An interrupted `trust` jammed its group, or shut nodes out

Found by two independent testers (models), of the operator's tools and of the core.

**How it showed.** Two runs were cut short by a node's crash. The third called the nodes of one history "different histories". After one such run, the nodes that had been away were left out until their disks were emptied.
The same command could not be repeated, and a failed order gave exit code 2.

**Cause.** Each run begins an era that names the highest one seen, and the orders go out one by one. So runs that opened nothing put nodes two eras behind.

**Fix.** The folder keeps each group's *lineage* in `trust-lineages`: eras that it knows to have begun in order, and whether the last reached all its nodes. Eras of one lineage are one history.
After an unfinished era in which no node shows an election, the next names the same parent. Sure nodes get their order first, a repeated command skips the nodes that it has dealt with, and a failed order gives exit code 3.

**Tests.** `TestATrustThatWasCutShortCanBeRepeated` and `TestAnEraThatHasElectedNobodyIsNoParent` in `cluster`. `seatmodel/eras` checks the rule for three nodes, two folders, three runs and two lost disks, with four mistakes planted.

**Dropped.** Using the unfinished era again: another folder may have begun one that names it.
A first version went back to the parent only if some node was still in it. The tester's script beat that, since an unsure node follows a trusted one into its era.
Without lost disks, the model passed two of the planted mistakes.

**Cost.** One flush of the folder for each group. A node that took an unfinished run's order, and is away for the next, stays out until its disk is emptied.

**Since then.** e50cc4a2 gave each run of `trust` an incarnation, and deleted a test that is named here. `TestErasAreOneHistoryIfEachFollowsTheOneBefore` and `TestEachTrustFollowsWhatItKnowsOf` test the new rule.
