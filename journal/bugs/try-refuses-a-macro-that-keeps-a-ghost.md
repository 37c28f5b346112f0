# `build` refuses a macro under `Try` that keeps a ghost

**Found by.** An independent tester (a model) of the compiler.

**Design.** A write under `Try` goes through a macro with `if (seen < $value) { seen := $value; }`, or with `seen := seen + $value; assert seen >= $variable`. `seen` is a ghost.

**How it showed.** `build` said that compiled code cannot depend on a ghost, or that the macro uses a variable after it has changed it. Both are built without the `Try`.

**Cause.** `runs` in `internal/front/lower/accesses.go` puts a condition that reads a ghost into the compiled test, and counts ghosts as changed.

**Since 0.5.0.** It came with a fix: c51a141f, which [contains a macro's errors](try-does-not-contain-an-error-in-an-own-macro.md). Release 0.5.0 builds both designs.

**Fix.** `runs` skips what a node does not run: an assignment to a ghost, and a name, an assertion or an observing `if` that reads one.

**Test.** `TestTryFollowsWhatAMacroAndItsAssignmentChange`.
