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

## A copy that awaited its bases had no limit

**How it showed.** The case showed `OOM` again in one run of four on `cdb674c7`, when the copies had taken 264 of 500 MiB.

**One cause.** Every file of each machine was listed four times a second. A host that has dropped log gives its keeper a new part, which was exempt from the budget until its checkpoint had been fetched.
The host sends its backlog much faster than that: one part took 90 MiB in half a second, with the copies already beyond their budget. A host refuses writes once it has under about 3.2 times its state, here 68 MiB.
Seven runs on 500 MiB brought a host down to 94 MiB, and none to `OOM`. On 360 MiB both runs gave it, each within a second of two new parts beginning.

**Fix.** Such a part keeps to its allowance too, counted from the bases that are on their way. The only exempt copy is one that is about to begin again, since it stores nothing more.
That also ends a wait that only a unit test has shown: a paused copy that had shed its bases did not notice that a new check needed them.

| Disk | Runs with `OOM`, before | After | Least left to a host, after |
| --- | --- | --- | --- |
| 360 MiB, 60 s | 2 of 2 | 0 of 4 | 72 MiB |
| 420 MiB | 0 of 4 | 0 of 1 | 95 MiB |
| 500 MiB | 0 of 7 | 1 of 8 | Not traced |

Several runs shared three cores, so each had less load than it would alone. "After" on 500 MiB is the case unchanged.

**Wrong guess.** Checkpoints that are fetched when no digests come have no limit either, but the traces showed no such burst.

**Cost.** A new part pauses sooner on a small disk, so its host may drop more unchecked log. That was not measured.

**Tests.** `TestACopyThatAwaitsItsBasesKeepsToItsBudget` and `TestAPausedCopyThatHasShedItsBasesBeginsAgainForANewCheck`.

**Still open.** The case still gave `OOM` in one run of eight, to 20,000 writes within 8 s, when the copies had taken 343 of 500 MiB. The other seven peaked at 214, 242, 244, 258, 262, 264 and 286 MiB.
That run was not traced. Its copies grew from about 32 s on, which is when a second checker stands in and adds a stream of its own machine's host. A traced run before the fix went to 288 MiB that way.
The budget is no hard limit. Beyond it, each stream may take its bases, the log from there to the pin, and its allowance. Files that are deleted but still open seem to take up to 40 MiB more.
`TestCopiesBeyondTheirBudgetTakeNoMore` shows the excess every time, though not the `OOM`, and is expected to fail.
To refuse the bases too was not built: the check would wait for them, and the other copies for the check, for good. A hard limit has to delete unchecked copies, and record that as a gap.
