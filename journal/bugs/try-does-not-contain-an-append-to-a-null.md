# `Try` did not contain a value of the wrong kind

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** `queue[k] := Append(@, k)` on a model value stopped the node at each start. So did a union, `@@`, `\o`, an `if` and a `for`.

**Cause.** The tests asked only whether each operand has a value.

**Fix.** They also apply an operator that needs the same kind and takes no time for the value's size, such as `Len`. A test of the whole new value would copy each table at each edit.

**Test.** `TestAValueOfTheWrongKindIsContained` runs each statement on each pair of seven kinds, and compares the evaluator.

**What failed.** Compiled code takes `IsFiniteSet` for true without looking, so it is no test of a set.

**A send** to an id that no node has still stopped its node, since only the settings say which writes are sends and which processes are nodes.
That test is now added once those are known (`lower/accesses.go`). A multicast with one such id goes to nobody. The test is `TestWhatFailsBehindAMacroIsContained`.
