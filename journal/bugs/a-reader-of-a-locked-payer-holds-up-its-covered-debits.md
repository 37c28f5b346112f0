# A reader of a locked payer held up its covered debits

**Found by** an independent tester (a model) of the core.

**How it showed.** Ann has 1,000, and pays 1 to a paused group. One client polls `GET ann`. Each payment of 1 from Ann to a group that serves then took 1.0 to 1.2 s, against 6 to 17 ms without the reader.

**Cause.** `Screen` in Locking.tla postpones a locking command while a reader waits for its key, to give that a turn. The lock could not end, so the debit waited until it was itself overdue.

**Fix.** A leader notes each token whose client it has told `ERR outcome unknown`, until its reply comes. Nobody yields a turn for a key that has one.
To go by the lock's age would have starved the readers once the payee's group was back, since debits that overlap keep a key locked for ever.

**Test.** The scene `stuck-payer` requires both: prompt debits, and then a reader's turn.

**Cost.** A leader keeps a token and a key for each such transfer.

**What is left.** Debits can wait once, until the first transfer's client is answered. [A new leader knows of a stuck transfer](a-new-leader-does-not-know-a-stuck-payer.md) only once a client has repeated it, or another has got stuck.
