# `trust` can leave a payer locked

**Found by** reading [the protocol of transfers](../transfers.md) beside what `trust` may lose. It is **open.**

**How it shows.** `trust --accept-loss` lists parcels that a group has lost. Every command but a transfer then gets `TRYAGAIN` for some account, for good.
Transfers whose messages were in those parcels may be half made, and a repeat of one gets `ERR outcome unknown`.

**Cause.** A payer is unlocked by the last of its settles. If its group goes back to before a settle that it had confirmed, or the payee's group forgets a credit or a settle that it had yet to deliver, that never comes.
A settle too many was [another bug](a-forgotten-settle-counts-for-another-transfer.md).

**Way around.** Transfers still spend what is not reserved, so move that to a new key.

**A fix** has not been tried. The payer's group would have to ask each payee's about its open transfers. But a voucher has only a digest, and a payee keeps no record of its credits.

**Test.** `TestAPayerIsFreeAgainAfterTrust` in `e2e/payments` is expected to fail.
