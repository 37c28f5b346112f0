# A client's large initial range left a run unjudged

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** With `amount \in 1..100000000`, `verify` judged no event.

**Cause.** It built the set to find the value that the variable has until the first request.

**Fix.** Such a variable starts with one of its set's extremes, which is the value that nodes gave it. `build` now also tries the extremes of `values` for a variable that is declared with `\in`.

**Test.** `TestARequestDoesJustWhatItsClientsTextAllows`, on real nodes. `TestTheExtremesOfAnInitialValueAreTried`.
