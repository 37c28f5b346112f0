# Testing backups of transfers

An independent tester (a model) held [the manual](../docs/backups.md) against the real tool, with go-redis and `redis-cli`, on loopback with three replicas.
No money was lost or made. The driver was not kept.

## The load

48 clients made 104,634 transfers among 200 accounts, on clusters of 2, 3 and 4 groups. Six accounts had half the traffic, half the accounts had an expiry, and two more payees refused every credit.
Ids had both kinds of lifetime, and 30,000 other keys gave the tools work. Leaders were killed 25 times and paused 21 times.

## What was tried

| Trial | Count | Result |
| --- | --- | --- |
| Backups under that load | 15 | All exited with 0. |
| Backups over an earlier file, with SIGINT, SIGTERM or SIGKILL at a random time | 15 | 12 failed and left the file as it was, and 3 ended first. The one `.partial` file that was left would not restore. |
| Files that were cut short, or had a frame of messages dropped or doubled | 35 | All were refused with 2. |
| Restores into 1, 2, 3, 4, 5, 7 and 16 groups, in both layouts, each with a leader killed or paused | 14 | All passed the checks below. The files had up to 41 messages and 26 locks. |
| SIGINT and then SIGKILL while each of those loaded | 28 | None of 40 accounts could be read, `status` gave 3, and `backup` 2. |
| The tool and then all nodes killed, when one group of two had finished | 1 | The restore resumed. |
| The same when both had | 1 | [The repeat gave misleading advice](bugs/a-finished-restore-is-called-other-data.md), which is fixed. |
| `verify` of the 3 sources and those 16 restored clusters | 19 | All passed. |
| `verify` of a restore against a design that debits one more | 1 | It failed, as it should. |

After each of the 14:

- Each balance was its first value plus just the transfers for which `FCALL outcome` gave `OK`. Accounts with an expiry still had one.
- Every transfer was there that had been answered before the backup began, or before another that it held was sent.
- Transfers were repeated, 256,282 in all. Known ids gave their replies, the others ran once, and the balances agreed again. With another amount, the last 2,000 or fewer got `IDREUSED`.
- Every account could be read. A new backup had no message and no lock; locks were counted in 10 of the 14.

## What looked wrong

In 3 of the 14, and in the restore that resumed with one group finished, the first sum of the balances was short, by 43 to 335. In those 3 the next sum was right; the fourth was not read again.
A backup holds debits that wait in their payer's queue, and these move money after the restore has ended. So a reader can see the payee before and the payer after.
The 43 was the amount of one such debit, and in the other two runs only parties to such debits changed between the readings.

Four transfers that were unanswered at the backup's moment got another reply in the restored cluster than in the source, as a queued debit may. The manual now says both things.

The fourth sum cannot be read any more. `restore` [now waits](bugs/money-moves-after-a-restore-has-ended.md) until money has stopped moving, and `TestABackupHoldsTheMoneyThatIsUnderWay` requires the right sum at its first reading.
That test took backups until one had messages, so a tool that sometimes saved none would have passed. Now two wires go to and fro between a full account and a missing one, and the first backup must have both.

## Not tried

Power cuts, partitions, full disks or memory, several machines, the proxy, and accounts or ids that expire between a backup and its restore.
