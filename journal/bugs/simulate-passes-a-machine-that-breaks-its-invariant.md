# `simulate` passed the manual's mistaken shop

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** It judged `NeverOversold` only in seeds without crashes.

**Cause.** An invariant is held to the faults of its own checks, and `commands.cfg` has none. For a machine with messages it was always true.

**Fix.** A machine's invariants are held to every fault. `commands.cfg` and `simulate` have one group, so they also judge those of a machine with messages.

**Test.** `TestAMachinesInvariantsAreClaimedUnderEveryFault`.

**Cost.** Three seeds of the bank took 500 s of CPU in place of 114, in one run each on a busy machine. Its invariants go through all rows.
