# A request computed a client's initial values again

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** With `amount \in 1..2, quoted = rate`, the reply used the rate at the time of the request, which no state of the model has.

**Cause.** The first request assigns each variable from the first `\in` on.

**Fix.** `build` refuses an initial value there that reads what another process assigns. Leaving the assignments out would fail the recordings of right designs.

**Test.** `TestAClientWhoseNodeWouldLeaveItsModelIsRefused`.
