# A later `trust` gave the group to a node that had been left out

Found by an independent tester (a model) of [the eras](trust-is-ordered-by-a-clock.md). A node of a given-up era with higher terms answered when the group was trusted again.
`trust` exited with 0, the given-up write was back, and the named node dropped a write that had been acknowledged.

**Cause.** The new era followed the highest term among the nodes that answered, and its order brought the others in. The election then compared logs of unrelated eras by number.

**Fix.** Before it changes anything, `trust` sorts the eras of the nodes that answer, and refuses unless each names the one below it. It lists the histories, and says which one the folder's last run began.

**Tests.** `TestTrustDoesNotChooseBetweenUnrelatedHistories` and `TestErasAreOneHistoryIfEachNamesTheOneBefore` in `cluster`. Both failed without the fix.

**Dropped.** Letting the folder's `trust-eras` choose: another copy of the folder may have run `trust` since.

**Cost.** The operator must empty a disk first. The tool sees the nodes' terms and not those of their logs, so it also refuses where interrupted runs have left unrelated eras on one history,
or where a node has only missed two runs.

**Since then.** e50cc4a2 gave each run of `trust` an incarnation, and deleted a test that is named here. `TestErasAreOneHistoryIfEachFollowsTheOneBefore` and `TestEachTrustFollowsWhatItKnowsOf` test the new rule.
