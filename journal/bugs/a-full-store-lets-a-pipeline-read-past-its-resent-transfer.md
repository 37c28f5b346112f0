# On a full store, a pipeline read the payee from before its resent transfer

**Found by** an independent tester (a model) of the core.

**How it showed.** A queued transfer was sent again with a `GET` of its payee behind it, while memory was full. The replies were `OK` and the old balance.

**Cause.** The leader logs a look at the id in place of the transfer. That named no payee, and was no locking command, so it left no marks.

**Fix.** It now has the payee, which release 0.5.0 reads past, and is in `LockingOps`.

**Test.** `TestTheCornersOfIdsAndTransfers`.

The finder's script no longer gets that far. Its payee is in the full group, which now refuses a credit that needs [a receipt](trust-can-leave-a-payer-locked.md): the transfer ends with `OOM`, and the `GET` rightly gives the old balance.
