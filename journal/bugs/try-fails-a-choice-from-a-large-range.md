# Under `Try`, a choice from a large range always failed

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** `with (c \in 1..1000000000)` set the flag, and `verify` ended with a gap.

**Cause.** The test built the set, which the choice does not.

**Fix.** It tests the set's size, as the choice computes it.

**Test.** `TestErrorsAreContained`.
