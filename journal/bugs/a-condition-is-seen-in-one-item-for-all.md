# An edited condition that was seen in one item of a collection counted for the others

**Found by** a reading of the fix for [tuples](an-item-of-a-tuple-hides-a-changed-fee.md), and shown in a test, not on real nodes.
Under `if (Rate > 0)`, a step stores `Append(<<1>>, n)` over an `n + Bonus(n)`, and `Rate` goes from 0 to 1. The first item differs in the model, the bonus is 0 for the model's deposits, and the gate passed.

**Cause.** Only one version runs the code under the condition, so its expressions have no two values to compare. The edit had to be seen in each stored part instead, but parts came from the text.
An item of a set, a computed key, a copy, or an item that `Append` has placed has no position there. [An earlier fix](a-condition-is-seen-in-one-key-for-all.md) caught only items that never vary.

**Fix,** in `written.go` and `leaves.go` of `internal/checker/mixed`. The places now come from the values. When an edit makes a step leave a variable otherwise, the gate takes each scalar that the step writes there, with the edit and without it.
If the edit decides that write, or picks that scalar, then both steps must take it from the same source, or some search must see them differ in that very place. Otherwise the result is `incomplete`, and names the place and the statement.

**Tests.** `TestALeafThatVariesAlikeInBothVersionsIsNotPassed`, of whose 14 changes 11 passed the gate before, and `TestALeafWithOneSourceInBothVersionsNeedNotDiffer`.

**What failed.**

- Trying an edit to the end of each search, in case a later value has more items. The store's test of `OnceBytes` had not ended after 8 minutes on a busy machine. An edit is now tried for 4,096 states after its last new item.
- Asking it of statements that the edit does not reach. A changed `await` only puts those off, and was refused.
- Taking all keys of `[k \in 0..1 |-> IF k = 1 THEN Rate ELSE 0]` as picked by `Rate`. A short range is now gone through key by key.
- Counting what is seen after a jump, in any pair of labels that the edit sets apart. Later pairs no longer fit the variables, so an item differed that cannot, and a change passed. Only the steps on the edit's own way now count, against the step that it avoids. `TestEachLeafOfAStepThatAnEditLeadsToMustDiffer` shows it.

**Cost.** A harmless edit that picks between two values with an equal item, spelt differently, needs a waiver. Ids are as before.
The test of `OnceBytes` took 455 s of processor time in place of 316 s, and 297 s once some lookups were spared; the machine was shared.

**Bounds.** An item that no tried state has is not asked for, and one state in which an item differs stands for all. Items are compared step by step, so one that the other version makes equal only in a later step counts as seen.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
