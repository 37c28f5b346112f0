# A new timed command is called an edit

**Found by** CI.

**How it showed.** A command that waits for a level is no edit. If it is also in `TimedOps`, `upgrade` now lists the library's `NeedsTime`, and wants that accepted. Release 0.5.0 did not.

**Cause,** by reading. Two fixes met. The comparison now hides only a test of a command's own op, and the library now passes the op to `NeedsTime` as a plain argument.

**Fix.** None has been tried. `NeedsTime` could take the command.

**Test.** `TestATimedCommandThatWaitsForALevelIsNoEdit`, which is expected to fail. It was a row of `TestACommandThatWaitsForALevelIsNoEdit`, and still fails for any other edit.
