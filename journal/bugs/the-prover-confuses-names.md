# The prover took different code for the same, and the replicas ended with different balances

**Found by** an independent tester (a model) of [the prover](respellings-refused.md). Release 262fd4c refuses both changes, so the prover had brought these bugs.

- A count that a `with` had named was written in place, inside another count, with the outer name for the inner one. `upgrade` exited with 0, and the balances were 126129 and 126080.
- A rate changed in the inner `LAMBDA` of a fold within the same fold. The balances were 238000 and 238180.

**Cause.** A bound name went by its depth, and a binder's form did not say which depth it bound. Under another binder, its own name then looked like that one's.
The inner fold found the `LET`'s recursive operator open, and took its own call for a recursion of the outer one. So what it had captured was in no form.

**Fix,** in `internal/checker/mixed/prover.go`. The form of a binder, a `LAMBDA` or a loop has its depth. Each entry into a `LET` makes its definitions new ones.
Reading found that calls of local definitions in initial values were cached as if they captured nothing. They no longer are.

**Tests.** Two rows of `TestAChangeThatNoSearchSeesIsNotPassed`, and `TestTheProverTellsBoundNamesApart`, which compares random nested counts with the evaluator. All failed before. The random tests have no folds.

**Cost.** A quantifier that moves into or out of another, by way of a `with` or an argument, is now an edit. The store's upgrades from earlier releases have the same edits as before.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
