# One queued debit makes a healthy store refuse its payer's readers

**Open.** No fix has been tried yet. It came with [the fix for a locked payer's reader](a-reader-of-a-locked-payer-holds-up-its-covered-debits.md), and no release has it.

**Found by** an independent tester (a model) of that fix, on a real cluster, in 5 runs of 6. The design of 0.5.0 showed it in none of 3.

**How it shows.** 150 clients each fund one account and pay that on to other groups. One more debit is covered by the balance, but not beside those under way, so it is queued. Reads then wait 1.2 s and get `TRYAGAIN`. No answer was wrong.

**Cause.** `BreakPromise` marks the key of any overdue token as stuck, also a queued debit's. Covered debits then pass the reader, so nothing drains the lock.

**Tests.** None. Two scenes in the simulator, with a funded debit every 2 ms, did not show it.
