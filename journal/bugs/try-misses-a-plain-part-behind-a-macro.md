# `Try` missed an error in a plain part of `||` that follows a macro

**Found by.** An independent tester (a model) of the compiler.

**Design.** `Try(failed); sold := 1 || n := 100 \div items`, where the write macro of `sold` lowers the variable behind `items` to 0.

**How it showed.** The node stopped with a division by zero, where it should set `failed`. With `;` for `||` it ran on.
The tester also saw the reverse: if the macro appends to a sequence and a later part assigns the new element, the node set `failed` though the statement has no error.

**Cause.** `tested`, in `internal/front/lower/try.go`, judged a plain part in the state before the whole `||`. Only the test of [a later macro](try-misses-a-macro-behind-a-simultaneous-assignment.md) followed what earlier macros change.

**Since 0.5.0.** It is a regression: the tester found that release 0.5.0 contains this error. Commits c51a141f and 0d02d0fc have changed that test since.

**The same mistake elsewhere.** A later part's written value and the address of a later send were also tested too early. So was a part behind a macro whose `await` abandons the step, and one behind a ghost's macro that assigns a node's state.

**Fix.** If any part runs a macro in place, the whole test is replaced by one pass through all parts and macros in a node's order (`rehearsal.go`). Each assignment names its variable's new value, and what follows reads that name. The same pass ends [the growth of those tests](try-over-several-macros-explodes-the-build.md).

**Tests.** `TestATriedStatementIsTheModelsOrChangesNothing` draws macros and mixes of parts, and runs each from 18 states. A node's step must be the model's, or wait where that waits, or set only the flag where that fails. It passed with `-tried 3000`, which is 54,000 steps.
`TestTryFollowsWhatAMacroAndItsAssignmentChange` runs the tester's forms as compiled code. See also `TestATriedSendGoesWhereAnEarlierMacroHasPointedIt` and `TestTryBehindAMacroKeepsToANodesOwnElements`.

**What failed.**

- The first pass still required the written value of a macro to exist. The random test showed that a model computes it only where the macro uses it, so a node set the flag in a step that has no error. Release 0.5.0 does that too. Now only the macro's own uses are tested.
- The first pass read `count[self]` from a new version of all of `count`. A node has only its own element, so `build` refused the design as sharing that variable. Now an element is read from the edits of that key.

**Cost.** Where the old test was wrong, a rebuilt design takes another step than before. The generated code of the store and the bank is the same, byte for byte.
