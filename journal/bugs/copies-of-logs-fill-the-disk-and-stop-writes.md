# Copies of logs filled the disk, and the store refused writes

**Found by** an independent tester (a model), on three machines with disks of 500 MiB.

**How it showed.** One client overwrote 22 MB of keys, faster than the checker could follow. `copies/` took up to 392 MiB of a budget of 250, and writes got `OOM`.

**Cause.** Beyond its budget a copy only shed its bases. It paused when it was 2 GiB ahead of the check, or when the disk was all but full, which was read once a second.

**Fix.** Each stream has a part of the machine's budget. While the copies are beyond that budget, one that is ahead of the check by more than its part pauses, and so does one whose host has dropped log after a part that is still unchecked.
The disk is read again whenever the streams have brought a sixteenth of the budget. A copy that nobody checks is trimmed to its part too, where it kept a quarter of the retention on any disk.

Pausing every stream at the budget was not built: the check may be waiting for the one that is furthest behind, and would never release anything.

**What failed.** With that alone, the copies still reached 271 MiB, and writes got `OOM` for some seconds. The budget now also leaves room for the checkpoints that are being fetched.

**Cost.** A checker that cannot keep up on a small disk gets its gap sooner.

**Test.** `TestACopyBeyondItsBudgetWaitsForItsCheck`.

**Still open.** The case showed `OOM` again in one run of four on `cdb674c7`, for under 8 s, when the copies had taken 264 of 500 MiB. The cause was not traced, and no test shows it.
