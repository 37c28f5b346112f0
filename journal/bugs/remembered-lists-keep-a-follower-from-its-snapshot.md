# Remembered lists keep a follower from its snapshot

- **Found by** an independent tester (a model).
- **Symptom.** A snapshot's last piece had 81 MB, and was dropped.
- **Cause.** A remembered reply's items counted for nothing.
- **Fix.** From level 56 they count, and all ids are weighed again when the level changes.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
- **What is left.** The replies of sessions are still weighed without their items.
