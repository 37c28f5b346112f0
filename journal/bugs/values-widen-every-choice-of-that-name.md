# `values` widened every choice of its name

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** `values.k = "STRING"` also replaced `with (k \in mine)`, so a client unlocked another's lock.

**Cause.** The setting goes by the name alone.

**Fix.** `build` refuses it if a set depends on a variable, on `self` or on an earlier name that the setting lacks, or if two choices of that name have different sets. Ranges that differ only in their upper bounds count as the same.

**Test.** `TestAClientWhoseNodeWouldLeaveItsModelIsRefused`.

**Not chosen.** Keeping the invariants in the trial of the extremes would refuse every design with a bounded `TypeOK`.
