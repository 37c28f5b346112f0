# `Try` did not contain an error in a design's own macro

**Found by.** An independent tester (a model) of the compiler.

**How it showed.** `Try(failed); sum := n` stopped the node if `sum` was mapped through `yield $variable + $value`, and that overflowed.

**Cause.** The tests were only about the operands of the access, and the macro was compiled in place without any.

**Fix.** The test before such an access also says that no way through the macro fails, so the access is all or nothing. It is computed in the state before the macro.
So `build` refuses a macro under `Try` that has a loop. At first it also refused one that [uses a variable after it has changed it](try-misses-a-macro-behind-a-simultaneous-assignment.md).

**Tests.** `TestWhatFailsBehindAMacroIsContained`.
