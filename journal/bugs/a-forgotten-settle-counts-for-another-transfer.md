# After `trust`, a forgotten settle counts for another transfer

**Found by** running the store's operators alone in a model, and then on a real cluster of three groups.

**How it showed.** `trust --accept-loss` took a payer's group back to before a transfer, whose settle was still in the payee's outbox. The payer then began a new transfer, to a third group.
On the cluster, the old settle unlocked the payer while all of its 100 were under way, and left it 90. In the model, the new transfer also got `OK` though its payee refused it, or left the payer at -40.

**Cause.** A lock only counts its transfers, and their tokens begin at 0 in each lock. Any settle was taken for one of them.

**Fix.** The payer's group keeps a *voucher* for each credit under way: a row with the digest of the slip, which now names the group's incarnation. A settle uses its voucher up, and one without a voucher does nothing.
The payee keeps the forgotten credit, as after any message that `trust` lists. Before, its settle did take the amount from a payer that had no lock, even below 0.

The change is behind `Since(s, "vouchers")`, so the stock store's level is now 49. A payee's group only returns the slip, and may be of either version.

| Option, judged on paper | Why not |
| --- | --- |
| Compare a settle with its id's row | A transfer with a lifetime of 0 has none. |
| Give each lock a nonce | A group may go back into the middle of a lock. And a payee's group that goes back may settle twice. |
| Change only groups that have been trusted, without a level | Old and new replicas of such a group would diverge in an upgrade. |
| Mark the slip as vouched when the transfer begins | After a reversal, old code would send a queued debit's credit without a voucher, and a second upgrade would ignore its settle. |

**Cost.** A transfer between slots makes two more edits of rows. It takes [about a fifth more CPU](../transfers.md#vouchers). By the ratchet, the instructions of `GET` and `SET` moved by -0.1% to +0.2%.

**What is left.**

- A settle counts as before if its transfer was begun or its credit sent below level 49, or while its payer's group is below that.
- A transfer that is under way at a reversal ends rightly, but its client may get `ERR outcome unknown`, and its voucher stays until that payer uses the row again. At first that client could get [another transfer's reply](a-reversal-swaps-the-replies-of-transfers.md).
- While a payer's time stands still, two transfers with the same payee and amount and no id can have one slip. If the payee's group is then trusted, a repeated settle of the first can count for the second.
- [A payer could still stay locked.](trust-can-leave-a-payer-locked.md)

The bank has no such fault, by reading it. It debits and answers at once, and a returned credit only adds to a balance.

**Tests.** `TestASettleOfAForgottenTransferCountsForNoOther` in `e2e/payments`. `Payments.tla` delivers forgotten settles at any time, and reverses the upgrade and makes it again: 15,951 states, and six more planted mistakes.
By hand, three groups at level 48 were upgraded and reversed under 300 requests a second. None of 29,950 answers was wrong, and `verify` passed. A folder with a credit and a queued debit under way at level 48 finished both at 49.
