# A new timed command is called an edit

**Found by** CI.

**How it showed.** A command that waits for a level is no edit. If it is also in `TimedOps`, `upgrade` listed the library's `NeedsTime`, and wanted that accepted. Release 0.5.0 did not.

**Cause,** by reading. Two fixes met. The comparison now hides only a test of a command's own op, and the library passed the op to `NeedsTime` as a plain argument.

**Fix.** `NeedsTime` takes the command.

**Test.** `TestATimedCommandThatWaitsForALevelIsNoEdit`, which had been expected to fail.
