# An edited condition that was seen in one key counted for the others

**Found by** an independent tester (a model). Under `if (Rate > 0)`, a step stored a function with 1 at one key, and at the other a bonus that is 0 for the model's deposits.
`upgrade` exited with 0, and the replicas ended with 88466978466000 and 81508901508000. A new statement, a new loop and an edited filter passed in the same way.

**Cause.** Only one version runs such code, so it has no two values to compare. The gate asked for a difference in each stored part, and computed keys were one part.

**Fix,** in `internal/checker/mixed/decided.go`. The new rule does not ask where a result ends up. Each computation on the state that an edit adds, removes, selects or multiplies must be seen with two values, for each key or round.
It is followed through names, calls and variables.

**Tests.** Ten rows of `TestWhatIsSeenOfAnEditDoesNotHideTheRest`, from "one condition for two keys" on.

**What failed.** Each of these refused a harmless change:

- Asking that each condition of an `IF` varies. A waived limit then needed a second waiver.
- Counting `100 * n`, which hides nothing that `n` does not.
- Asking `j \div 2` to vary in each round of a range.
- Following computations through stored collections. A loader's bound then counted for each reader, in the case `backup-records-no-migrations`.

**Cost.** A harmless edit above a computation that has one value in the model needs a wider model or a waiver. Ids are as before.
From 262fd4c's store, the 185 edits have 1.34 million things to be seen in place of 0.69 million, before waivers. Listing them took 21 s in place of 9 s, on a busy machine.

**Later.** [An item that varies alike in both versions](a-condition-is-seen-in-one-item-for-all.md) needed another rule.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
