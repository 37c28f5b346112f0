# The new tool cannot restore into a cluster of 0.5.0

**Found by** an independent tester (a model) of the fixes.

**How it shows.** Exit code 2, with `wrong number of arguments for 'backup.claim' command`.

**Cause.** Since a5ed5cce the claim has `TIME t`, which hosts of 0.5.0 do not declare.

**Fix.** A host's report says that it takes a time, and the tool sends one only if all do. A second claim after that error was the other option, but it would match an error's text.
Such hosts [run a file's messages in 1970](a-restore-runs-messages-at-the-time-zero.md). So a file with messages is refused there before anything is loaded, and the hint is to upgrade the empty cluster.

**Tests.** `TestAClaimHasATimeOnlyForHostsThatTakeOne` and `TestMessagesAreNotRestoredInto1970`.
