# `SumOver` on a large table ends the check

- **Found by** an independent tester (a model).
- **Symptom.** One read of 21,000 accounts left `verify` with gaps.
- **Cause.** `SumOver` recursed once for each member.
- **Fix.** It adds them up as a tree.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
