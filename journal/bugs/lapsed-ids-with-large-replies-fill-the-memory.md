# Lapsed ids with large replies fill the memory

- **Found by** an independent tester (a model).
- **Symptom.** A store with one key said `OOM`.
- **Cause.** An id's alarm was put off in proportion to all rows' bytes, and a large row's alarm swept no more than a small one's.
- **Fix.** From level 56 the alarm comes within two more lifetimes, and sweeps in proportion to its row.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
