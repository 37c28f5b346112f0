# A test gave 30 seconds to a checker that gives way to all else

**Found by** CI, once.

**How it showed.** In `TestMistakesPlantedInTheToolAreCaught`, the running checker had not failed a run 30 s after a damaged reply. Its log had neither a failure nor a gap.

**Cause.** Starvation is likely, and not proven. CI runs the packages that only compute first, and then all packages, which finds the former cached. A longer timeout had been given to the second command alone, and the timeout is part of the cache's key. So those packages all ran again beside the tests of real clusters. Both commands now give the same.
The checker runs at a low priority, and the other tests' compilers do not. Hosts took up to 400 ms to start in that run, against 10 ms on an idle machine. On a machine that shares cores out by session, 72 tries of 72 caught the mistake, and the 35 whose times were read did so within 4.3 s, at a load of 280.
A reading of the checker found one stretch that it does not compare: the outputs between a checkpoint at which it begins and the node's next sum. That run began at no checkpoint.

**Fix.** The test waits as the others do for this checker, for up to four minutes. It fails as soon as the checker has judged 30 s of the run after the mistake without finding it, and then shows the verdict. So the mistake must still be caught within those 30 s of the run, and a miss can be told from a stall. `TestReadsThatAwaitTheirSenderKeepTheirMailboxes` had the same wait, has never been seen to fail, and now waits in the same way.
