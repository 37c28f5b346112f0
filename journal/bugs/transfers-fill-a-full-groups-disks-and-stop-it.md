# Transfers fill a full group's disks and stop it

- **Found by** an independent tester (a model).
- **Symptom.** Transfers to new accounts filled the disks of a group that refused writes, and the memory of a full follower.
- **Cause.** A letter asked only the leader's reserve of memory.
- **Fix.** A letter's entry says whether the group was full. From level 56, the store then refuses a credit that would add a key. Holding such letters would also hold the settles that free memory.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
- **What is left.** A machine of your own has to test `"_room" \in s.lacks` itself.
