# A row under a long key made every backup unrestorable

**Found by.** An independent tester (a model) of the compiler and the library.

**How it showed.** A machine's message put a row under an `anykey` of 16,385 bytes. From then on `backup` failed, and `restore` refused the whole file.

**Cause.** A backup files each row and message under its key, and the tool held every record to the 16 KiB of a string's key.

**Fix.** Only strings and expiries have that limit. The key of a row or a message only picks its group. That also mends the clusters and the files that have such a key, which a refusal of the write would not.

**Test.** `TestNodesHideNoMistakeOfAMachine`.
