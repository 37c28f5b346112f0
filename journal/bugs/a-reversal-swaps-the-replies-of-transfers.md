# After a reversal, a transfer gets another's reply

**Found by** an independent reading of [vouchers](a-forgotten-settle-counts-for-another-transfer.md), before their release, and then on a cluster of two groups.

**How it showed.** Each of 16 payers had two clients, of which one paid a key that is no counter. In the first reversal from level 49 to 48, four of 27,822 replies were wrong.
A refused transfer got `OK`, and three that had moved money got the refusal. The balances and the remembered outcomes were right.

**Cause.** At level 48, a settle resolves the whole token of its slip, with the incarnation, so the leader goes on waiting for the client's token.
Tokens began at 0 in each lock, and so the payer's next transfer resolved it. `Payments.tla` allowed the missed reply, and forgot the client.

**Fix.** A token of level 49 also has the time at which its transfer began, and only such a transfer gets a voucher. The client now gets `ERR outcome unknown`.
To have that token again, a group must go to 48 and back while its time stands still.

| Option, judged on paper | Why not |
| --- | --- |
| Shorten the token at level 48 too | Released nodes would not. |
| Put the incarnation in the client's token, and write the voucher as the transfer begins | After `trust`, a forgotten settle could count for a debit that is queued again. |

**Test.** `Payments.tla` now keeps the tokens of such clients, and no transfer may have one. The earlier code fails that.
The same clients then got 290,494 replies through four upgrades from 77c29e51 and four reversals, and none was wrong.
