# `upgrade` did not follow a rate that an edited condition sets to 0

**Found by** an independent tester (a model). `if (Rate > 0) { rate := 0; }` switched off a fee of two terms, of which one is 0 in the model.
`upgrade` exited with 0, and the replicas ended with 1451256051240001 and 1483064403048001.

**Cause.** A variable that a condition sets differed as a value only if it got arithmetic or a constant but 0. And a factor that differed counted for all the terms that it multiplies.

**Fix,** in `internal/checker/mixed`. Any variable of both versions now differs as a value, but for a stored count that is added to and a stored collection.
What an edit multiplies [must vary in the model](a-condition-is-seen-in-one-key-for-all.md), and that holds for those two as well.

**Tests.** The rows "a rate that a condition sets to 0" and "a rate of two terms" of `TestWhatIsSeenOfAnEditDoesNotHideTheRest`.

**What failed.** Without the exception for counts, a longer wait was refused, since the fee at another position of the log is the same. Without that for new variables, so was a step that is cut in two.

**Cost.** More harmless edits of a condition need a wider model or a waiver.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
