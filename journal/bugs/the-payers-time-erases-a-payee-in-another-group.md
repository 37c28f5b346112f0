# The payer's time erases a payee in another group

- **Found by** an independent tester (a model).
- **Symptom.** A transfer from a group whose time was ahead erased its payee's balance.
- **Cause.** `Deposit` held the payee's expiry against the payer's time, since letters had none.
- **Fix.** From level 56 it goes by its own group's time.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
- **What is left.** Erased balances stay lost.
