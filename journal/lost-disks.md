# A lost disk under a design that cannot tell

The manual said that the small designs "assume that no node loses its disk", and also told operators to replace a disk by deleting the data folder.
Doing that to `tickets` gave the tickets 1, 2 and then 1 again, and `verify` passed the run. No check of that design has a wipe,
so the run was no behaviour of the model. Damage in the log had the same effect, and so had an old copy under plain durable processes.

The host knows of most such losses. Only a design that reads `Boot` was told.

| Option | Judgement |
| --- | --- |
| `build` demands a check with wipes | A single node cannot pass one, so most small designs would need a waiver, and be no safer. |
| The node starts, and takes no steps | The host has begun a new log by then, so the loss would have to be stored to hold at the next start. |
| The host refuses before it writes to the log | Chosen. The refusal repeats by itself, and putting the right folder back loses nothing. |

What a design needs follows from its schema. Without `Boot` it needs some data. Without a write to `Boot`, `"unknown"` is all that it
ever reads after a restart, so it needs the latest data too. A power cut alone is no refusal: holes after the last flush are expected.

The operator's consent is a file beside the witness that one start uses up. The founding ticket would have served, but `--revive` would then
found a wiped node of the store again.

The cost: a design that bears wipes without reading `Boot` now needs `--revive`, and one damaged node keeps its whole host down.
An old copy that comes with a reboot still goes unnoticed, since the witness is gone. The simulator sets no needs, so `--faults wipe` still shows what a loss would do.
