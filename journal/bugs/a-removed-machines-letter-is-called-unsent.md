# `verify` called a removed machine's letter unsent

**Found by** the audit's `TestResize` with `-long`, in a run whose 246,893 answers were all right. It showed again in one of three more runs.

**How it showed.** `verify` exited with 1: "no group sent this letter: event 273888 of node 5 did not". Node 5's own log had that event, and its letter.

**Cause.** A checker wrote what it knew of letters into its marks, and `parseMarks` never read that back. Each resize restarts the checkers, and each goes on from its own bases.
So a reader's checker could replay, or still remember, the last letter of a life that the sender's checker had forgotten. The removal had no part in it: any restart or takeover of a checker would do.

The second failure's folder showed it. One machine's marks had event 88381 as a life's last sending. The next checker began a second later, and its marks lacked that life. The reader's still named the event.

The same cause gave a needless gap if the sender had an earlier lost tail. It also gave **a false pass**: once a reader's checker had restarted beyond it, a forged letter was forgotten, and so was the gap of one from a lost tail.

**Fix.** The marks' senders are read. Their format is as it was. Five more faults were near it:

| Fault | Fix |
| --- | --- |
| The first guess was a real bug too, though not this one. If a replay went from an early copy of a life to a late one, `Sender.match` called the letters between them unsent. | A life's kept sendings begin again at such a base. |
| With the senders recalled, a replay would have passed over the sendings before the marks, and named a later letter than the first bad one. | It matches by what it has replayed itself. |
| Which of several bad letters was named depended on which worker was ahead. | The earliest is kept. |
| Skipping a backlog would have forgiven a forged letter. | Only `acknowledge` does. |
| A checker that had both groups found a forged letter, and then reported nothing more, since a failure is reported only as a check ends. | It ends at once at a wrong tag. It ends later at a life that no log has, which [may be a replacement's](a-replacements-letter-is-unsent-for-a-while.md). |

**Marks from before the fix** lack what their checker had forgotten, so a right run would have failed for good. That state is easy to reach. On three loopback machines with 77c29e51, kill one machine, and then each checker's worker, 10 s apart: both of two tries gave the false failure.
New marks therefore say `recalls_senders`. In those without it, each node gets `forgotten`, the marks' highest clock. A letter that was read by then, and has no sending, is a gap. It still fails if its tag is known to be wrong, or if the sender's whole log is replayed.
Both fields are optional, and the version stays 3, since the release before would ignore a higher one. The failing cluster gave two gaps after `upgrade`. Killed checkers, a takeover with a wiped machine, a `trust` and a `resize` added none.

**A failure that 0.5.0 has stored** is judged again. A report now says `recalls_letters` with its failure. A checker that takes over such a failure without that drops the marks, and begins at the oldest log that it has.
Going on from the marks would be wrong: a replay may have found a really unsent letter before them. So log that is gone becomes a gap. With 0.5.0's false `fail` after a deleted log, the verdict was `gaps` 8 s after the upgrade, and `verify` agreed. `TestOnlyAnEarlierReleasesUnsentLetterIsJudgedAgain` has the rule.

**What is left.**

- A forgotten letter that is first read after that clock still fails. [`acknowledge`](status-passes-a-letter-between-two-checkers.md) is the way past a failed letter.
- The marks grow by about 200 bytes for each life of their own nodes that has sent a letter. Of another node they keep 64 lives, so a forged letter between two checkers is forgotten if nobody runs `verify` during 64 more lives of its sender.

**Tests.** `TestASendingOutlivesItsDiskAndItsChecker`, `TestAnUnsentLetterOutlivesItsLogsAndItsChecker` and `TestALetterFromALostTailStaysAGap`. For the table's rows, `TestLettersFromBetweenTwoPartsAreNotUnsent`,
`TestAReplayNamesAnUnsentLetterFromBeforeTheMarks`, `TestTheFirstUnsentLetterIsNamedWhicheverWorkerIsAhead`, `TestOnlyAnAcknowledgementForgivesAnUnsentLetter` and `TestACheckerEndsAtAForgedLetter`.
For the marks, `TestEachFieldOfTheMarksIsReadBack`, `TestASendingThatAnEarlierReleaseForgotIsAGap`, `TestAWholeLogMakesUpForWhatAnEarlierReleaseForgot` and `TestForgetfulMarksExcuseOnlyAnEarlyLetterWhoseTagMayBeRight`.
