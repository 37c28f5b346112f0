# Nested functions stalled `upgrade`

**Found by** an independent tester (a model) of the fix that [tells a sequence's items apart](upgrade-waits-for-a-constant-to-differ.md). No release had it.

**How it showed.** An edit inside five nested functions on `1..Len(log)` was not judged in 90 s. Each level took 16 to 20 times as long.

**Cause.** The tracer tried 16 keys at each level, and nothing bounded their product. Levels that are joined by names or by an operator's arguments multiplied the size of its result in the same way.

**Fix,** in `positions.go` of `internal/checker/mixed`. Each statement's value has one budget, for the keys tried and the parts that they give. A function that exceeds it is taken whole, as one on any other set is.
That can only make more items owed. Ids are as before.

**Test.** `TestNestedFunctionsAreTracedQuickly`. The tester's upgrade passes in 5 s.

**Cost.** In a value with more than some thousands of such parts, an item that no edit goes into must differ too, and may need a waiver.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
