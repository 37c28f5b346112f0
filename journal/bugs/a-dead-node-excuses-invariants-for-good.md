# A node that died before an upgrade excused invariants for good

**Found by** an independent tester (a model) of the checker, by reading.

**How it showed.** In the simulator, one node of three was killed, and the others were upgraded. `verify` then passed a run that broke `InMixedModel \/ P` seconds later, and said that it had judged that at every step.

**Cause.** `InMixedModel` is true at each cut with two versions, and a dead node stays in the cut with its old one. Several of the store's invariants begin with it.

**Fix.** Once the nodes of other versions have been silent for two seconds, such an invariant is also evaluated without its excuse, with those nodes in their initial state. If it does not hold, that is a gap, as it is for an invariant that the upgrade added. It is no failure, since no model has checked that state.
The dead node's own state is left out, since the excuse exists for just such states, and a slow restart would give a gap.

**Test.** `TestADeadNodeOfTheOldVersionExcusesNoInvariantForGood`.

**Cost.** Those invariants are evaluated twice while an upgrade is held up. That was not timed.
