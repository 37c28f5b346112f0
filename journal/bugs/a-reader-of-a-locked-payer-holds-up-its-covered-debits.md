# A reader of a locked payer holds up its covered debits

**Found by** an independent tester (a model) of the core. It is open, and has no test yet.

- **Promise.** T15, docs/store.md: "Credits do not wait, nor does a debit that the balance covers beside those under way."
- **Do.** Ann has 1,000, and pays 1 to a paused group. One client polls `GET ann`. Another pays 1 from Ann to a group that serves.
- **Expected.** `OK` in milliseconds, as without the reader (the control).
- **Got.** Each payment takes 1.0 to 1.2 s (against 6 to 17 ms), for as long as the other group is down.
- **Cause.** designs/replication/Locking.tla, `Screen`: a locking command is postponed while its key is in `yielding`, to give the reader a turn. The lock cannot end, so the debit waits until it is itself `overdue`, and so does all behind it on its connection.
- **A fix that is yet to be tried.** Stop yielding to readers of a key whose lock has outlasted a weary period (or a few round trips), until it has been unlocked.
- **How often.** 2 of 2 runs. The control was right.
