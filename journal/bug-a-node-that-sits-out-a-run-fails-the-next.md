# A node that sits out a run makes the next one fail (not fixed)

Found by an independent tester (a model), in [the fix for a restart of all nodes](bug-a-full-restart-fails-the-run.md).

**How it showed.** Three nodes that keep nothing ran three times, and one was not started the second time. In the third run they started 0.5 s apart, and `verify` failed a right invariant.

**Cause.** A run ends only once every node has restarted. So one node's second life is taken for its third.

**To try.** End a run when all its nodes have stopped.

**Test.** `TestANodeThatSitsOutARunDoesNotJoinTwoOthers` is expected to fail.
