# A partition of over a minute left a gap for good

Found by an independent tester (a model) of the core under faults.

**How it showed.** One machine of three was cut off for 70 s. Nothing was lost, and a replay passed, but the checkers said `gaps`: "the invariants were not evaluated".

**Cause.** Cuts that wait for a host's log are made up for by starting again from the marks. After a minute the checker wrote them off and moved its marks, however little log that freed.

**Fix.** After a minute the verdict shows the gap, but the marks stay until 512 MiB of log have gone by too. When the host returns, the cuts are evaluated and the gap goes.

**Test.** `TestCutsAreMadeUpForHoweverLateTheirLogComes`. `TestCutsThatWereGivenUpAreAGapUntilAReplayHasThem` now sets the bound in bytes as well.

**Cost.** While such a host is away, the others keep up to that much more log, and a checker that restarts replays it. Beyond the bound the gap stays, since a host that never returns must not pin the log for ever.
