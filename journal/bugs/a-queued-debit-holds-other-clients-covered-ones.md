# A queued debit takes other clients' covered debits into the queue

**Found by** an independent tester (a model) of the fixes.

- **Promise.** T15: a debit that the balance covers beside those under way does not wait.
- **Do.** Of 100,000, 60,000 are under way to a paused group. One client sends another 60,000, which is queued. Just then another connection pays 1 to a group that serves.
- **Expected.** `OK`, as 0.5.0 gave 6 times of 6. **Got.** `outcome unknown` 6 times of 6, and again for repeats, while that group is down. The control sends the two apart.
- **Cause.** designs/kv/Transfers.tla, `FollowsAQueued`, takes an equal millisecond for the same pipeline. All of a batch have one time. Only a settle frees the queue.
- **How often.** In the probe that found it, and again with a script. The control was right.
- **Fix.** A leader puts the connection in a locking command's ticket, which replicas of 0.5.0 ignore. A debit follows a queued one only if that is of its connection, or its session, and its millisecond.
- **Rejected,** on paper. To let each debit wait for the one before it would cost a pipeline a commit for each.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
