# The proxy refused an `MSET` of 1,024 pairs

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** It got the error for too many arguments.

**Cause.** The three words of `NUMBERED` counted against the limits.

**Fix.** The parser allows for them.

**Test.** `TestAWritesNumberCountsAgainstNoLimit`.
