# The fallback of a `TryOr` hid a split

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** `split` passed `TryOr(total \div n, Flushed(total))`, and a pipeline then read a stale total.

**Cause.** A model has only the first operand, so there was no arm to find unrun.

**Fix.** A fallback that is not constant is a hole, for `build` and for `split`. The library's two are constant.

**Test.** `TestAFallbackNeedsAWaiverUnlessItIsConstant` and `TestAFallbackThatNoModelComputesIsAHole`.
