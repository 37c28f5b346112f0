# `trust` could leave a payer locked, and a repeat paid twice

**Found by** reading [the protocol of transfers](../transfers.md) beside what `trust` may lose.

**How it showed.** `trust --accept-loss` listed parcels that a group had lost. Every command but a transfer then got `TRYAGAIN` for some account, for good. If the payer's group had forgotten a whole transfer, its repeat paid the payee again. Nothing named the accounts.

**Cause.** A payer is unlocked by the last of its settles, and nobody asked for one that was lost. A payee kept no record of its credits. A settle too many was [another bug](a-forgotten-settle-counts-for-another-transfer.md).

**Fix,** behind level 56.

- A voucher has its slip, and an alarm. That sends an *echo* by way of the payee. Messages keep their order, so an echo that finds the voucher still there proves a loss, and the credit is sent again. A transfer that is only slow is never sent twice.
- The payee keeps a *receipt* while the id lasts. The payer's time decides whether a credit with the same id is a repeat.
- Without a receipt to go by, a credit is made again only if the payer's group has forgotten nothing. Otherwise the payer is debited, which makes no money, and keeps a record of the doubt.
- `backup --audit` lists the transfers that only one end has, those doubts, the locks that nothing will end, and negative counters. The last two are what release 0.5.0 may have left.
- A settle without a voucher counts only against what was reserved without one.

| Option, judged on paper | Why not |
| --- | --- |
| Send the credit again at each alarm | A payee of 0.5.0 keeps no receipt, and would pay a slow transfer twice. |
| Have `trust` tell the groups | A group that is down would not hear of it. |
| Keep confirmed parcels for a while | Disks may be older than any such while. |
| New ops for the alarm and the echo | This was built first. But a reversal and a restore refuse an op that 0.5.0 lacks, and a letter with one blocks its route. |
| Let the alarm be the voucher | Release 0.5.0 drops it, and its settle would be ignored after a second upgrade. |

A voucher can outlast its transfer if 0.5.0 settles that between a reversal and a new upgrade. So the lock's note has a rider, which 0.5.0 erases, and only a voucher of the present rider is asked for.

At first a receipt counted only against another incarnation of the payer's group. An independent tester (a model) of the fixes found that a restore gives a group its first incarnation again, so that the repeat paid twice.

**Tests.** `Losses.tla` takes either group back twice, and restores both, in 43,142 states, and `TestAMistakeInMendingALossFailsACheck` plants five mistakes in it. On real nodes: `TestAPayerIsFreeAgainAfterTrust`, which was expected to fail, and `TestTheRepeatOfAForgottenTransferPaysOnce`. `TestAnAuditListsOnlyWhatWillNotMendItself`.

**Cost.** A transfer between slots sets and cancels an alarm. With an id it keeps two rows in place of one, and each also has the two keys, the id and the amount. A full group refuses such a credit. While a payee's group is down, each open transfer adds an echo after 4 s, 20 s, 84 s and so on.

**What is left.**

- A transfer without an id that one end has wholly forgotten leaves no trace, but for `trust`'s count of parcels. Nor does one whose id has ended.
- A credit that its payee forgot after the settle is listed, and not mended.
- A group that `trust` takes back below level 56 computes as 0.5.0 did until all its nodes have reported, and [takes no transfers meanwhile](old-disks-let-a-forgotten-settle-confirm-a-transfer.md). A lock of that time is listed, and stays.
- [A repeat can get `NOFUNDS`.](a-forgotten-transfers-repeat-gets-nofunds.md)
- If the payee's group was below level 56 at a credit, while the payer's was not, and that is then trusted with disks of just that moment, the credit is made twice.
