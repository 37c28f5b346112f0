# A later restart erases the failure of a revival (not fixed)

Found by an independent tester (a model), in [the fix for a restart of all nodes](bug-a-full-restart-fails-the-run.md).

**How it showed.** A revived node broke an invariant, and `verify` failed the run. Then all started again, the other node 0.6 s ahead, and `verify` passed with no gap. 262fd4c keeps the failure.

**Cause.** `followLives` drops its doubt once every node has restarted, although the old node had gone on beside the new life, and that life had since stopped.

**To try.** Keep such a doubt as a failure, or at least as a gap. The fix that caused this stays: without it a plain `down` and `up` fails right runs, and this needs `--revive`.

**Test.** `TestALaterRestartLeavesARevivalsFailure` is expected to fail.
