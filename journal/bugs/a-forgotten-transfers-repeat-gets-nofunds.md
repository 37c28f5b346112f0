# The repeat of a forgotten transfer gets `NOFUNDS`

**Found by** a model, by reading the fix of [locked payers](trust-can-leave-a-payer-locked.md). It is open.

**How it shows.** `trust` takes a payer's group back to before a transfer whose payee is credited. If the payer now has too little, the repeat gets `NOFUNDS`, and its id keeps that reply. The client takes the transfer for not made.

**Cause.** The payer's group refuses it without asking the payee's, which has the receipt.

**The payer's group alone cannot mend it.** After `trust`, its state is the same whether the transfer was made or never sent. So it must ask the payee's group, or give up `NOFUNDS` for every transfer with an id.
To ask is a new message and a new state of a transfer, which the models of payments and losses would need too. That is the fix left to try.

**What reports it.** `trust` exits with 3, and names the two groups. `backup --audit` lists the transfer as `undebited` while its id lasts, also after that repeat.

| Option, judged on paper | Why not |
| --- | --- |
| Do not remember `NOFUNDS` in a group that has been trusted | The reply is still wrong, and a late attempt could run after its client was told that it had failed. |
| Ask the payee for a receipt first | It is the right answer. But each `NOFUNDS` of such a group would lock its payer and need the payee's group, for good. A payee below level 56 would take the question for a credit, or drop it and leave the payer locked. |
| Let `trust` run the audit | That is a backup of the whole cluster, which needs every group to serve, and room on the operator's machine. |

**Test.** `TestTheRepeatOfAForgottenTransferIsNotDenied` is expected to fail.
