# The audit's power cut took bytes that had been flushed

**Found by** CI, which refused a commit for it.

**How it showed.** `TestVerdictAtEveryMoment` got `gaps`: "its copy is damaged: the last 91840 bytes cannot be read". Host 9 had been given an old disk, and under 3 s later its checker's machine lost power.

**Cause.** The test was wrong. Its power cut shortened the last segment of every copy on the machine. But once a host has lost the end of a log, each keeper flushes its copy of that end, and only then marks it `sealed`.
No power cut shortens such a file, so the checker rightly took it for damage. It needed three draws: that order of faults, that machine, and a checker that had not yet saved its progress beyond the copy.

**Wrong guesses.** First, that the standby lacked the end. With the order fixed and the standby running, three runs of three passed. With the standby paused as well, two of three failed as in CI, but the standby's copy was whole in both.
Then, that `verify` chose the wrong copy. It reads both, and had only repeated the gap from the marks of the live checker, which reads its own machine's copies alone.

**Fix.** The mock leaves alone the files of a copy that has ended, and those that a later copy shares with one. The simulator of streams has always done so. The three runs with the paused standby then passed.
That makes the mock rely on the flush, which no test had covered. `TestEndedCopiesOutliveAPowerCut` now does, on a drive that really loses what was not flushed. With the flush taken out of `settle`, it failed in two runs of two.

**Not changed.** If a disk does spoil an ended copy, the live checker reports a gap although another keeper may have that copy whole.

**Cost.** One more cluster in the audit.

**An independent reviewer** (a model) found the old test wrong, and the new one as strict. On its advice the new test waits for an ended copy in each share.
By reading, it also found two leads for which it knew no likely trigger. A keeper that restarts with a part that is about to end asks the other keepers only once, so one timeout can leave a gap.
And `settle` flushes no further file after one that is missing. Neither was changed.
