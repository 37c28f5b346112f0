# One queued debit makes a healthy store refuse a pipeline's covered transfers

**Found by** an independent tester (a model) of the fixes.

- **Promise.** T15: covered debits do not wait. 0.5.0 served this.
- **Do.** No fault. From 100,000, pipeline 60,000, 60,000 and then 3,000 transfers of 1.
- **Expected.** One `NOFUNDS` and 3,001 `OK`, as on 0.5.0. **Got.** 1,016 `TRYAGAIN` in the first run. With keys of about 110 bytes, 125 of only 900 were refused. The control makes the second amount 1.
- **Cause.** designs/kv/Transfers.tla, `Attempt`: `follows` queues all the rest of the batch, and `IsQueueFull` (1,024, or the new `QueueBytes`) refuses the excess.
- **How often.** In the probe that found it, and again with a script. The control was right.
- **Fix.** A batch takes about 16 KiB of one connection's debits of one payer. The rest wait at the leader until those have begun.
- **Test.** `TestAQueuedDebitGetsNoneOfItsPipelineRefused`.
- **Cost.** Such a pipeline takes a commit for each 16 KiB, which is about 130 short transfers.
