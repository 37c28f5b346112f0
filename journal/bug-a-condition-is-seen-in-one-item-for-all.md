# An edited condition that is seen in one item of a collection counts for the others

**Open. Found by** a reading of the fix for [tuples](bug-an-item-of-a-tuple-hides-a-changed-fee.md), and shown in a test, not on real nodes.
Under `if (Rate > 0)`, a step stores `Append(<<1>>, books[2] + fee)`, and `Rate` goes from 0 to 1. The first item differs in the model, the fee is 0 for the model's deposits, and the gate passes.

**Cause.** Only one version runs the code under the condition, so its expressions have no two values to compare. The edit must be seen in each stored part instead, and an item of a set, or one that `Append` or `\o` has placed, has no position.

**Tried.** Fields, tuples and literal keys are told apart, and so is a number that the condition sets. What remains needs the place at which a computed value ends up, which the evaluator does not keep.

**Until then,** give results of different kinds the fields of a record, or the items of one tuple.

**Test.** `TestAConditionIsSeenInEachItemThatIsAppendedUnderIt`, as a known issue.
