# One cut link made two machines repair each other

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** With only the link between m1 and m2 cut, each removed the other. Their cluster files never agreed again, and twice in three runs the verdict was a false `fail`.

**Cause.** Each was the other's first peer, and took its own view for the cluster's. A change was decided by the first host that answered, which for each was its own.

**Fix.** A repair leaves a machine alone that half of its peers or more still reach.
And the machines with nodes now choose each change of the placement by Paxos, before any host is given it (`deploy/ballot.go`, `cluster/revise.go`). Each keeps its vote in `vote.json`.
A command that finds an accepted change which the roster lacks carries that through, and then makes its own anew.
`FollowMoves`, which stopped at two answers, waits for most machines.

**Dropped.** Giving the roster to a majority, and calling it made only then. A host acts on a roster at once, so the loser's minority would already have fenced a node, which cannot be undone.

**What remains.** Hosts of 0.5.0 keep no votes. A disk that is emptied or goes back forgets its vote, which matters only if no machine that answers has the roster yet.
`replace` and `rotate` do not vote; their changes can be merged.

**Test.** `TestAChangeOutlastsTheOneMachineThatWasGivenIt`, `TestRivalChangesAreEachMadeOnce`, `TestWhenASilentMachineIsRepaired`.

**Cost.** Each change takes two more calls, and two flushed files, on each machine with nodes. That was not timed.

**A lead that this rules out.** A reviewer (a model) suspected that a group could stop if the other machines divided between the two rosters. That needs two rosters with different hosts under one number, and a majority now accepts only one.
