# A queued debit takes other clients' covered debits into the queue (new in a5ed5cce)

**Found by** an independent tester (a model) of the fixes. It is open, and has no test yet.

- **Promise.** T15: a debit that the balance covers beside those under way does not wait.
- **Do.** Of 100,000, 60,000 are under way to a paused group. One client sends another 60,000, which is queued. Just then another connection pays 1 to a group that serves.
- **Expected.** `OK`, as 0.5.0 gave 6 times of 6. **Got.** `outcome unknown` 6 times of 6, and again for repeats, while that group is down. The control sends the two apart.
- **Cause.** designs/kv/Transfers.tla, `FollowsAQueued`, takes an equal millisecond for the same pipeline. All of a batch have one time. Only a settle frees the queue.
- **A fix that is yet to be tried.** Keep the order by connection: give the machine a flag "follows a debit of its connection in this batch" from `batchMarks`, or drop the `ofBatch` exception.
- **How often.** In the probe that found it, and again with a script. The control was right.
