# Suspicions about the store, and what became of them

Each came from a model's reading of release 0.5.0.

| Suspicion | Outcome |
| --- | --- |
| A message or an alarm whose row outgrows `RowBytes` is dropped with no sign. | True. See [the page on messages that fail](bugs/a-message-that-writes-in-another-slot-passes-the-gate.md). |
| `resize` and repair use snapshots, and so lose locks. | True of 0.5.0, and mended with [snapshots](bugs/a-snapshot-forgets-a-payers-lock.md). By reading, all rows of a snapshot go through `TakeRows`, and a node that starts on a copied disk builds its index of locks anew. |
| A group's slots share tokens, so two may get each other's replies. | The store's tokens begin with the payer's key. For another machine, the law `TokensKeepToOneSlot` refuses a token that two slots' examples share. One that only real values make equal is not found. |
| `Payments.tla` never varies `lacks`. | It now reverses and repeats the upgrade, for all groups at once. Groups that differ meet only in `Losses.tla`'s stray settle, and in `TestTheCornersOfIdsAndTransfers`. |
