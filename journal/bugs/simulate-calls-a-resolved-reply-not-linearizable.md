# `simulate` failed a right machine that answers `Pending`

**Found by.** An independent tester (a model) of the compiler and the gate.

**How it showed.** The client got the `OK` of a later `Resolve`, and the specification allowed only "outcome unknown".

**Cause.** The default specification does not follow a token to its `Resolve`.

**Fix.** It says that it [has lost track](judge-passes-what-it-cannot-follow.md) there, so the exit code is 3. To allow any reply would pass a wrong one. The store has its own specification, and is judged as before.

**Test.** `TestRepliesOfWhichTheSpecificationHasLostTrackAreUnjudged`.
