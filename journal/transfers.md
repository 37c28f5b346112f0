# Transfers between groups

**The problem.** With 120 groups, 99% of pairs of accounts are in two. As two writes, a transfer left 28 debits without credits when its client died, and with compare-and-swap one merchant took 47 a second.
[Messages](messages-between-groups.md) conserve money, but a reader sees it leave one account before it reaches the other, and the payee cannot refuse before the client is answered.

## The protocol

Only the last of these was built. The others were judged on paper.

| Option | Commits before the reply | Why not |
| --- | --- | --- |
| Debit, reply, and credit by message | 1 | Not serializable, and a refused credit comes after `OK`. |
| Two-phase commit with both keys locked | 3 | A merchant's credits would lock it, and two locks can deadlock. |
| One log that orders all transfers | 2 or more | One group coordinates for all. |
| **Lock only the payer, and let the payee's group decide** | 3 | |

The payer's group locks the payer and reserves the amount. The payee's group adds it or refuses it, and that is the moment of the whole transfer. The payer's group then takes the amount off, and answers.
A credit waits for nothing, so there is no deadlock, and the payee is never locked. A lock is shared by all of a payer's transfers. Its true balance lies between what is stored and that less what is reserved,
so a debit outside that range is decided at once. One inside it is queued, and tried again after each settle.

A locked key's expiry moves into its lock, and comes back at the end. Otherwise a settle could find no balance to take from.
A settle counts only if it matches [a voucher](bugs/a-forgotten-settle-counts-for-another-transfer.md). All but the last section is from before vouchers.

## Where requests wait

The library has locks and pending replies for any machine. A request for a locked key waits in the leader, before the log. If it waited in the log, every replica would need a queue, and snapshots would carry it.
The leader also counts the locking commands that it has logged and not applied. Those who wait take turns with those who lock, or a busy payer could never be read.

A reply comes in order, so whatever waits holds up its connection. It does so for at most two periods of 600 ms. At first the period was 900 ms, and the gateway's own 1.5 s turned a definite `TRYAGAIN` into an unknown outcome.

**What failed.** The audit paused a payee's group while one client of a proxy kept asking for the payer. Five of six writes of the proxy's other clients to the healthy group then failed, since all shared one link.
Failing at once for a key that is known to be stuck would not help a transfer from a new payer. Now a transfer gets a link of its own, up to 32 for a group, as does any slot that has lately held up a link.
A numbered write that waits in vain has its refusal logged. It had been told "unknown", which made the proxy stop the whole group until that number was settled.

## What was given up

- **Order in a pipeline.** To hold a connection behind each transfer would allow one for every three commits. So the payee's commands and later transfers may overtake one. The audit found this before the manual said it.
- **A queued debit can be passed** for as long as credits keep the balance within that range. Any read of the payer ends that.
- **`chaos`, `judge` and `simulate` send transfers only within a slot.** Their search takes a reply to come with its request's step. `Laws.tla` too has only a transfer within a slot, so that the specification shares nothing with the nodes.
  The audit judges transfers across groups instead, with a model of its own.
- **[`trust` can leave a payer locked.](bugs/trust-can-leave-a-payer-locked.md)**

## Checks

`Payments.tla` runs the store's own operators beside one server on which a transfer is one step: 12,607 states for any four requests in four scenes, with refusals, an overflow and an expiry.
Fifteen planted mistakes fail it. One did not at first, a remembered `TRYAGAIN`, since the model allowed that reply at any time. Five more are planted in the library's locks, whose three configurations have one node.
No model has locks on several nodes, or two groups of real ones.

Under faults, the audit's author, who did not write this, judged 572,000 transfers and 1,108 books through 27 faults with lost disks and wrong clocks, and eight restored backups. That was before the change to the proxy.
`TestTransfersWhenFull` lost no money in two runs, but in one a host held 110 MiB with a budget of 96, at a load of over 200 on 32 cores. The cause was [the test's backup](bugs/a-backup-passes-the-memory-budget.md), and not its transfers.

## Figures

`scripts/transfer-rates` ran three times on an idle machine of 32 cores: 10 groups of five on 10 hosts, 100,000 Zipf accounts, an id on each transfer, and recording and checking on. Every balance was right, and each verdict a pass.
Its rows at 5,000 a second, and for a merchant at a steady rate, were added later and have not been measured. These runs had periods of 900 ms.

| Load | `SET` | Transfer | Goal |
| --- | --- | --- | --- |
| 40 pipelines of 512, a second | 2.11 to 2.32 million | 39,000 to 40,700 | A sixth; it is a 57th |
| p99 at 20,000 a second | 5.5 to 8.4 ms | 156 to 434 ms | At most 3 times |
| One merchant, with uniform payers, a second | | 34,800 to 37,800 | 20,000 |

The merchant's own reads then took 1.7 to 1.9 s at the median, since those pipelines saturate its group. So that goal is met in rate only, and the other two are missed.
Before this change, the same `SET`s made 1.94 to 2.20 million.
By the ratchet, `GET` and `SET` take up to 0.9% more instructions than its table had. Their allocations rose from 0.75 to 1.12 in `headline`, by 21% in `large` and by 18% in `lone`, and the table was raised.
The likely cause is that a request which may be deferred keeps its batch from being borrowed. That was not confirmed.

A transfer takes about 45 µs of each replica, by a profile on a busy machine. No part stands out: 18% is the table rebuilding pages as locks and parcels are dropped, 20% is allocation, and 28% is the design's own steps.
It runs three commands and makes four edits of rows, each of which packs and unpacks its strings. A sixth of the rate of `SET`s would need locks and slips that stay decoded, and one settle for a letter's credits. Neither was tried.
Checkpoints go by bytes of log, so replay is dear too: 48 MB of transfers took 18 s of CPU.

## Vouchers

Release 77c29e51 and the store with vouchers ran in turn: three groups of three on three hosts, 10,000 Zipf accounts, an id on each transfer, and six pipelines of 256 for 6 s, with recording on and checking off.
The data was in memory, and the machine had a load of about 180 on 32 cores, so the ratio says more than the figures. Every balance was right.

| CPU for a transfer, µs of each replica | First run | Second | Third |
| --- | --- | --- | --- |
| 77c29e51 | 49 | 51 | 54 |
| With vouchers | 62 | 60 | 62 |

That is 21% more at the median. It was not profiled.

Backups were taken with credits and settles under way, among 12 accounts, with repeated transfers without ids and with ids of one second. One with vouchers was restored into one, two and three groups, and into 77c29e51. One of 77c29e51 was restored into three groups with vouchers.
Each time the sum was right, and no payer stayed locked. Vouchers were left over only at level 48: all 12 of that backup, and 13 after five reversals under load.
Those reversals found [a wrong reply](bugs/a-reversal-swaps-the-replies-of-transfers.md).
