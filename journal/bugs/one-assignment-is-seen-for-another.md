# An edit that was seen in one assignment counted for the variable's others

**Found by** an independent tester (a model). Two `if`s tested one changed flag, and both assigned the balance. Only one changed it in the model.
`upgrade` exited with 0, and the replicas ended with 34790384790000 and 20874230874000.

**Cause.** What a condition decides had the variable as its target, and not the statement.

**Fix,** in `internal/checker/mixed/decided.go`. Each assignment or send under an edit is a target of its own. One version must run it more often than the other, and so leave a value that the other cannot.
The statements that a step has run are kept with each successor, so another branch of an `either` does not count. An old statement with the same text counts as the same, so that a statement may gain a guard.

**Tests.** The row "one flag for two assignments" of `TestWhatIsSeenOfAnEditDoesNotHideTheRest`. `TestAnArmMayComeBeforeOneThatChanges` has a harmless change.

**What failed.** A new arm seemed to decide a later arm that excludes it, if that one's condition was edited too. That refused the case `deleted-migration-runs-its-back`.

**Cost.** An edit above a statement that the model never runs, or that never changes its variable there, needs a wider model or a waiver.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
