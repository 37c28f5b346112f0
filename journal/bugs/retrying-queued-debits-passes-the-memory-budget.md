# Retrying queued debits passes the memory budget

- **Found by** an independent tester (a model).
- **Symptom.** Hosts with a budget of 128 MiB took about 200.
- **Cause.** One settle sends all queued debits again, and only their number was bounded.
- **Fix.** From level 56 their bytes are too.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
