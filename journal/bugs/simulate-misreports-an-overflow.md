# `simulate` blamed an innocent reply for a machine's overflow

**Found by** an independent tester (a model).

**How it showed.** With unbounded counts, the manual's shop failed 3 of 17 seeds as "not linearizable". Two of those reports did not mention an overflow: one blamed a right `SELL`, and one a `TICKET`.

**Cause.** A node answers an overflow with an error, but the specification then has no value at all. So it cannot explain even a refusal of `ONCE` or `NUMBERED` around such a write.
And the judge takes the node's error for a request that never ran, though it has used up an id.

**Fix.** If no order fits, the report begins with the request whose code failed, and with its place in the design if the specification met it. The unexplained reply follows.

**What remains.** Such a seed still fails, as the manual says, though the nodes did right. For a pass, the library's specification must contain errors as a node does.

**Test.** `TestAnOverflowIsNamedBeforeTheReplyThatItUpsets` in `internal/ops/sequential`.
