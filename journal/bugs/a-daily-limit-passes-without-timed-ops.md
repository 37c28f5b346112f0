# A daily limit passed `build` without `TimedOps`

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A card could be used once for each value of `s.now \div 15000`. Its op was not in `TimedOps`, so the group read no clock and the period never ended.

**Cause.** The law compared the times 10000 and 0, which are in the same minute.

**Fix.** It also compares with a time sixty years on, which is no round number of any unit. Expiries are put off by as much on both sides, so that none passes.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.
