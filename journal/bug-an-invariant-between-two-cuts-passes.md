# `verify` passes a run whose invariant was false between two cuts

**Open for invariants of several nodes or of large values, and fixed for the rest. Found by** a reading of the manual (by a model), which had it as a limit, and then shown on a real node.

**How it showed.** `tickets` got the invariant `last # 50`, and a client took 100 tickets in one pipeline. `verify` evaluated it at 4 cuts, and passed. With 50 tickets the run failed.

**Cause.** Invariants were evaluated only after each round of the check, and a round takes whole blocks of the log.

**Fix.** `clauses.go` takes an invariant apart at `/\`, `=>` and a `\A` over a few constants. A conjunct whose instances each read one node is evaluated after each boot, and after each step that writes one of its variables.
Every state of a node is in some consistent cut, so no other node is needed. While versions are mixed, it fails only if it is false as each of them reads the node.
The verdict lists the invariants that were wholly judged so, and says "only at cuts" of the others.

The work is bounded by construction. Only listed operators are taken, and each operand that one goes through first passes a gauge, which ends the evaluation at 1,024 elements.
That clause is left to the cuts for the rest of the round, and its invariant leaves the list. Sorting variables into small and large was rejected: `\A i \in 1..n` is long for one integer, and `table[k]` is short for any table.

**Cost.** `HollowNodesFollow` and `ServersAreCurrent` of the store are now judged at every step. `verify --workers 1` of 60,980 steps (1,000 keys, 5,000 operations a second) went from 1,884 to 1,969 million instructions under cachegrind, or 4.5% more.
The ratchet does not run the checker, and its table stays. The live checker's lag at the target's load was not measured.

**What remains, and why.**

- *Several nodes.* The recording orders only what messages order, so the run may be any interleaving of the rest. Let each of k nodes flip one boolean, with no message: all 2^k assignments are consistent cuts, and
  "the invariant holds at each" says that a formula is a tautology. No known method decides that at a bounded cost for each step. With five nodes and 100 concurrent steps on each, there are 10^10 cuts.
  One interleaving could be judged step by step, but it would pass runs that are wrong in another, and the nodes of a group could no longer be replayed side by side.
- *Large values.* A formula that goes through a table costs the table's size for each step, and a checker that does so falls behind for good.

Each step is still compared with the design, so what is missed is a mistake in the design that its model's bounds hide too.
Write what must hold after a step as an `assert` in that step, or keep a flag that stays set once it has been broken.

**Tests.** `TestAnInvariantThatIsFalseForOneStepIsNoPass` and those in `stepwise_test.go` fail without the fix. `TestAnInvariantOfTwoNodesThatIsFalseForOneStepIsNoPass` is expected to fail.
The tests of the cuts had invariants of one node, which would now fail before any cut. Theirs now read two.
