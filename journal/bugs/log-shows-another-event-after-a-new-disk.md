# After a new disk, `log` showed another event than `verify` named

**Found by** an independent tester (a model) of the checker.

**How it showed.** `log --at N` gave event N of the new disk, with exit code 0.

**Cause.** Numbers begin again on each disk, and `log` always read the last log.

**Fix.** If a node has several logs, `log` takes event numbers only with `--clock`, which picks the log as `verify` does. The refusal lists the clocks. A warning alone would have left scripts with the wrong event.

**Test.** `TestLogShowsTheEventThatVerifyNames`.
