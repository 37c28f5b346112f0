# One contained recursion ended the check

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** Nodes rightly refused a command that recursed 1,200,000 deep, and `verify` gave `gaps` from there on.

**Cause.** The evaluator stops at 20,000 calls, and could not know whether the node had gone on.

**Fix.** No node's limit is lower, and any node may fail beyond it. So the replay takes the fallback, and the recorded digests say whether the node did too. If they differ before a whole digest has agreed, the verdict is still a gap, and no failure. Recordings and nodes are as they were.

**Test.** `TestACheckGoesOnAfterAContainedRecursion`.

**Left.** A recursion of over 20,000 calls that a node completes, and a contained set that is too large, still give a gap.
