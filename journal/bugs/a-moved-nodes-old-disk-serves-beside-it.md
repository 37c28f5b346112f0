# After a power cut during its move, a node's old disk served beside it

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** A machine went back to a snapshot from just before its node had moved, and gave ticket 3 while the heir gave 6.

**Cause.** Its log had all that the referees had heard, and as a spare it was still their neighbour.

**Fix.** A host names the nodes that it is about to run, and no referee vouches for one that has left it.

**Test.** `TestNoRefereeVouchesForAHostThatClaimsAnothersNode`. The tester's script is a race: it passed once before the fix too.
