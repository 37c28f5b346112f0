# `upgrade` ignores SIGTERM during its search

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** It still runs 45 s after the signal, and keeps the folder locked.

**Cause.** Each remaining configuration was still loaded, which takes seconds.

**Fix.** None is loaded once the context has ended, and the result is `incomplete`.

**Test.** `TestAMachineIsJudgedOnlyByChecksThatHoldOfIt/interrupted`.

The case's script now stops in its set-up. Its change of an error's text is found unsafe, and `upgrade` ends, before the script sends its first signal.
