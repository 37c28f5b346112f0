# After a failover, a reader of a locked payer holds up its covered debits

**Open.** No fix has been tried yet: it was found when the designs were frozen for their stamps. No answer is wrong, and nothing is lost.

**Found by** an independent tester (a model) of 26eb84fc, [the fix for a queued debit](a-queued-debit-starves-its-payers-readers.md), on a real cluster.

**How it shows.** A payer has 100,000. A transfer of 60,000 to a paused group gets `ERR outcome unknown`, and is not repeated. The payer's leader is killed.
At the new leader, a debit of 70,000 to a healthy group is queued behind it. One client then polls `GET`, and another sends covered debits of 1. The tester's medians for those:

| | Before 26eb84fc | With it |
| --- | --- | --- |
| A failover, and a queued debit | 6 to 7 ms | 1.18 s |
| A failover, and no queued debit | 1.18 s | 1.18 s |
| No failover, and a queued debit | 4 ms | 4 ms |

Release 0.5.0 was not run. It has no notion of a stuck payer, and [its covered debits wait for such a reader](a-reader-of-a-locked-payer-holds-up-its-covered-debits.md) without a failover too.

**Cause.** A covered debit gives a waiting reader its turn, unless its key is in `stuckKeys`. A leader notes a key there only when it has itself told a client `ERR outcome unknown`, and Voting.tla empties the notes for a new leader. That is the second row.
In the first row, the queued debit's own lateness used to stand in for the lost note. Since 26eb84fc, the first covered debit's settle retries it, that sends nothing, and `FollowLate` in Locking.tla calls it not stuck. It assumes that the debits ahead will end.

**Why 26eb84fc was kept.** Its bug needed no fault, and refused reads. What it adds here needs a payee's group that is down, a failover and a queued debit, and only delays.

**The fix left to try.** A new leader could note the transfers that are under way as it takes over, and call those stuck that have not ended a period later. That would mend both rows.
The library learns a token only from a reply, so it needs a way to ask the machine for them. To go by the lock's age will not do, since debits that overlap keep a healthy payer locked for ever.

**Until then,** a repeat of the stuck transfer with its id tells the new leader.

**Test.** The scene `stuck-failover` is the first row, and ends in `known.Issue`: its slowest covered debit takes 1.182 s. `behind-stuck` is the last row, takes 20 ms, and must pass.
