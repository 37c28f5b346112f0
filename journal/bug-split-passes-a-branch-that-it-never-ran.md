# `split` passed code that it never ran

**Found by** an independent tester (a model) of the checks.

**How it showed.** The tutorial's safe split got the guard `IF Fast THEN TRUE ELSE request.conn > newest`, with `Fast` true only when deployed and in a second check.
`split` passed, and a client that pipelined `take` and `peek` missed its own write. `request.conn > newest \/ last >= 4` did the same.

**Cause.** The judge required a hard case for each split, and nothing of the code around it.

**Fix.** `coverage.Ways` probes the compared models. A pass needs each compiled branch, the deployed value of each constant condition, and each alternative in a
condition that leads to a split. Only comparisons that reached a hard case count. Branch coverage alone would have passed `Fast \/ ...` and the second design.

**Test.** `TestCodeThatNoComparisonRanDoesNotPass`. Both of the tester's designs now exit with 3, and name the place.

**What is left.**
- The store's comparisons leave out 160 ways and what lies behind them, and already have up to 4.3 million states. It waives `splits: all branches`, and `split` prints the count.
  Its `reclaim.cfg` now has the deployed `RealSlots`. More comparisons for the store were not tried.
- A way counts once it has run. A fault that needs two ways together, or a number beyond the bounds that no branch tests, can still hide.

**Cost.** The store's `split` took 132 s of CPU before and 141 s after, one run each on a busy machine. A design whose splits passed may need wider bounds.

`TestTheStoresSplitsAreJudgedOnAllItsBranches` is expected to fail while the store has that waiver.
