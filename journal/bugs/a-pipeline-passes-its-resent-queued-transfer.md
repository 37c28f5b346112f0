# A pipeline's later debit passes a resent transfer that is queued

**Found by** an independent tester (a model) of the fixes.

- **Promise.** S3 with a5ed5cce's fix: a pipeline's transfers of one payer keep their order. (docs/store.md:151 still allows overtaking.)
- **Do.** Ann has 100, of which 60 are under way and will be refused. `rent` (80) is queued and gets `outcome unknown`. The client resends it, with a new `toy` (30) behind it.
- **Expected.** `OK, NOFUNDS`, as when the pipeline has rent's first attempt (the control). **Got.** `NOFUNDS, OK`, and rent's id keeps that.
- **Cause.** designs/replication/Locking.tla, `HasBegun`: `effects = <<>>` takes every repeat as begun, so it leaves no "from" mark, though what it repeats is still queued.
- **How often.** In the probe that found it, and again with a script. The control was right.
- **Fix.** The repeat of a debit that has no voucher yet notes its connection in the lock. So it has an effect and leaves the mark, and a debit of the same batch queues behind it. If the first is just being tried again, that debit gets `TRYAGAIN`.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
- **Left,** by reading. If the repeat comes in the instant between a settle and the retry that it has sent, while another debit is queued, the later debit can queue ahead of it.
