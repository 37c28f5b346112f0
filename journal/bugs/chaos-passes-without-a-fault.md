# `chaos` passed without a fault

**Found by** an independent tester (a model).

**How it showed.** On the store, `instep chaos --duration 1ms` exited with 0, and its table of faults was empty.

**Cause.** The first fault comes after 700 ms. The clients go on for 2.5 s after the duration, which is enough to reach all that a pass requires. Nothing required a fault.

**Fix.** Any duration has one round of faults. A run that is interrupted before that is `incomplete`.

**Test.** `TestTheShortestChaosHasAFault`. The interruption was tried once, by hand.
