# A long string makes every backup unrestorable

- **Found by** an independent tester (a model).
- **Symptom.** `restore` refused each backup of a machine that had stored over 1 MiB in a string.
- **Cause.** Only rows were bounded.
- **Fix.** From level 56 such a write is refused.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
- **What is left.** A string that is already too long must be shortened before a backup.
