# `Try` misses an error in a macro that reads an earlier part of its `||`

**Found by.** An independent tester (a model) of the compiler.

**Design.** `Try(failed); items := n || mean := 100`, where the macro of `mean` divides by the variable behind `items`.

**How it showed.** `build` passed, and a request of 0 stopped the node with a division by zero. With `;` in place of `||`, the error is contained.

**Cause.** `noteAccess` in `internal/front/lower/accesses.go` calls `runs` with nothing changed for each part. So the test sees the state before the whole `||`, and the macro sees that after the earlier parts.

**Since 0.5.0.** It did not come with a fix. Release 0.5.0 contains no error of such a macro, and [the fix for that](try-does-not-contain-an-error-in-an-own-macro.md) misses this one.

**Fix.** The test runs through the earlier parts and their macros first, and puts each assigned value in the place of its variable. [One pass](try-misses-a-plain-part-behind-a-macro.md) has since replaced that code. A macro may now use a variable after it has changed it. Only one with a loop is still refused.

**Not chosen.** To refuse such a design, which release 0.5.0 builds.

**Test.** `TestTryFollowsWhatAMacroAndItsAssignmentChange`.
