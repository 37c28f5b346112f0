# An edited condition that is seen in one item of a collection counts for the others

**Open in part. Found by** a reading of the fix for [tuples](bug-an-item-of-a-tuple-hides-a-changed-fee.md), and shown in a test, not on real nodes.
Under `if (Rate > 0)`, a step stores `Append(<<1>>, books[2] + fee)`, and `Rate` goes from 0 to 1. The first item differs in the model, the fee is 0 for the model's deposits, and the gate passed.

**Cause.** Only one version runs the code under the condition, so its expressions have no two values to compare. The edit must be seen in each stored part instead, and an item of a set, a computed key, or an item that `Append` or `\o` has placed has no position.

**Fixed** where the hidden item, or any computation that goes into it, [has one value in the model](bug-a-condition-is-seen-in-one-key-for-all.md).

**What is left.** An item that varies, and yet equals the other version's in every state of the model: `n` in one version, and `n + Bonus(n)` from an earlier statement in the other.
The same holds for an item that is only copied, as from a message or a stored collection. To tell those apart needs the place at which a value ends up, which the evaluator does not keep.

**Until then,** let the model's requests tell the two versions' items apart.

**Test.** `TestAConditionIsSeenInAnItemThatVariesAlikeInBothVersions`, as a known issue.
