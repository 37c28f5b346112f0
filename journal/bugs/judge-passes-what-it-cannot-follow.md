# `simulate`, `chaos` and `judge` passed replies that they could not follow

**Found by.** An independent tester (a model), by reading.

**How it showed.** Once a machine stored `s.now`, or an alarm that sets itself again might have rung more than six times, any later reply on that slot passed. The search could also take that way on purpose, to explain a wrong reply.

**Cause.** `Moments.tla` marks such a state as `beyond`, and allowed any reply in it. The report counted those, and the exit code was 0.

**Fix.** A specification names such states as `unjudgeable`. The search does not go through them. If it then finds no order, the rest of the slot's replies are unjudged, and the exit code is 3.

**Test.** `TestRepliesOfWhichTheSpecificationHasLostTrackAreUnjudged`.

**Cost.** A machine that stores the time gets no pass from these three. `verify` still judges its runs.
