# `verify` passed a flag that was set from a private history

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** Two workers captured one order, and `NoDoubleCapture` passed, since each flag had seen only its node's share.

**Cause.** Only variables that several nodes write were tested for such a source.

**Fix.** Every variable is. `verify` exits with 2 for an invariant that uses one.

**Test.** `TestAFlagThatIsSetFromAShareIsNotJudged`.
