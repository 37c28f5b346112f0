# `load` passed only errors, and a cluster that had stopped

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** It exited with 0 for a machine whose commands all failed, and for one that was down for 22 s of 25.

**Cause.** For a design without GET and SET it counted no errors, and a group's silence only if it never answered.

**Fix.** A machine with only errors, a command whose code only fails, or a group that was silent for most of the run or at its end, gives `incomplete`.

**Test.** `TestOnlyAClusterThatServedPasses`.

**What failed.** Counting any command with only errors refused a right run: among a million keys, each debit met an empty account.
