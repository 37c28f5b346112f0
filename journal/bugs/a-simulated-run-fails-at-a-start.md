# A simulated run fails `LeadersHoldCommits` at a node's start

**Found by** CI, in one of 1,000 seeds with five replicas.

**How it showed.** Seed 430 has flipped bits, hangs and skewed clocks. At the `start` of node 6, its `commit` is 243, and that of the four others is 241. All have the term 3, and the invariant is false.

**Cause.** It has not been traced. A guess is that the cut joins a checkpoint of the damaged node with the others' earlier states, which would be a false failure. A fault of the store is not ruled out. The fixes after 0.5.0 either caused it, or changed what that seed does.

**Fix.** None has been tried.

**Test.** `go test ./internal/selftest/storesim -run TestStore/5 -first 430 -seeds 1`, which is expected to fail. Any other failure still fails the test.
