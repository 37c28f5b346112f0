# `status` passed a forged letter between two checkers

It was found on four loopback machines, by changing one bit of the tags in a reader's marks.

**How it showed.** `verify` failed, but `status` said `pass`, and `acknowledge` said "Acknowledged 0 failures". `status` also lacked the gap of a letter from a lost tail.

**Cause.** Neither checker has both the letter and its key, and only `verify` joined their reports.

**Fix.** `status` and `acknowledge` call `watch.Verdicts`, which joins the reports by `verify.Merge` too, and adds what that finds to the reader's report.
It does not wait, so it calls a letter unsent only once the sender's checker has judged up to the read. It stores nothing, so [a passing false failure](a-replacements-letter-is-unsent-for-a-while.md) could show in `status`, but stopped no checker.

**A second bug.** In the first real run, the verdict was `fail` again after `acknowledge`. To find the checker with the wrong tag, `Merge` tried each with that checker's own key, which only the sender's has. It fell back on the latest read, which was another checker's. It now uses the sender's key.

| Run, on a very busy machine | `status` |
| --- | --- |
| Five machines, with a wrong tag in the reader's marks | `fail` in 62 ms, and `gaps` after `acknowledge`, as `verify` |
| Ten machines, 6,623 transfers, 32 faults, and a wait for the checkers after each | No gap or failure, and 242 passes. `verify` passed. |
| Ten machines, 30,288 transfers, 18 faults, and no such wait | No gap or failure, and 154 passes. `verify` then had three gaps, none of a letter: two damaged copies, and one that was not live. The checkers' lag was not noted, and the cause was not looked for. |

**The metrics.** A host has only its own shares' reports, so no alert fired. The checker of the first share now joins all reports every 30 s. Once it has found a bad letter for two minutes, it [makes that the verdict](status-passes-after-verify-failed.md) on the reader's share.
That is as long as a checker with both groups waits for a replacement. Letting each checker look would cost the square of their number.

**What is left.**

- `status` now fetches each report's detail, which grows with the senders that a share has heard. That was not measured beyond ten machines.
- `Merge` gives one failure, so bad letters in two shares take an `acknowledge` each.

**Tests.** `TestStatusJudgesALetterBetweenTwoCheckers` and `TestAForgeryIsLaidOnItsReaderThoughAnotherCheckHasTheKey`. `TestABadLetterBetweenTwoCheckersBecomesTheVerdictThatTheMetricsShow` gives the looks their times, and no test waits for a real checker's.
