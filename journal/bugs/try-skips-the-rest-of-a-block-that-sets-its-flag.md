# A block that set the flag of its `Try` was cut short on nodes

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A purse ran `Try(failed); balance := balance - n; if (balance < 0) { failed := TRUE; balance := balance + n }`. It passed the gate. A node refused a debit and kept the balance -1, and `verify` passed the run.

**Cause.** What follows each test of a `Try` is guarded by the design's own flag. So any other assignment of `TRUE` ended the block at the next test. A model has no such tests, and `verify` has the nodes'. A nested `Try` or `Confine` with the same flag did the same.

**Fix.** `check` and `build` refuse a statement that may set the flag while more of the block is to come. One that comes last is compiled as it was. A design that a cluster already has still opens, so it can be verified and upgraded from.

**Test.** `TestABlockThatGoesOnCannotSetItsFlag`.

**Not chosen.** A hidden flag would change what an unchanged design computes, and `upgrade` would see no edit between the old nodes and the new.

**Cost.** Such a design needs a second variable.
