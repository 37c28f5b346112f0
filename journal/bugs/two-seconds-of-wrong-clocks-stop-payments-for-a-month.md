# Two seconds of wrong clocks left a group's time ahead for good

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** All three clocks were 30 days ahead for 2 s. Keys expired, leases did not end, and each new payment got `IDEXPIRED`, also after a restart.

**Cause.** A leader takes any time that a majority has reached, and a group's time never goes back.

**Fix.** A host compares the time of day with the time since boot, which counts sleep too. It believes a jump of over 10 s beyond all that it has believed only once that has lasted 10 minutes. Until then it counts on from before the jump. A restart believes the clock at once, and so is the operator's order.

**Rejected,** on paper. In the library, a leader has only timers, so it cannot tell a jump from an idle day. To take a group's time back would bring back what has expired.

An independent tester (a model) of the fixes found that two short jumps counted as one long one, if no design read the clock between them. A host now reads it each second while in doubt.

**Tests.** `TestAJumpOfTheClockIsBelievedOnlyIfItLasts` and `TestTwoShortJumpsAreNoLongOneThoughNobodyReadsTheClockBetween`.

**Cost.** A clock that is rightly stepped far ahead counts as wrong for 10 minutes. If most are, deadlines are that late. Reading the time takes a system call.

**Left.** A jump that lasts longer, or during which most hosts start, still counts for good. `status` does not compare a group's time with its own.
