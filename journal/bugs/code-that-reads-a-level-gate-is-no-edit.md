# Code that reads a variable in `level_gates` is no edit

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A fee is computed from `ownLevel`. A command is added, no edit is listed, and the replicas differ.

**Cause.** Nothing followed the readers of a gate that is a variable.

**Fix.** A unit that reads one whose initial value follows from the level is an edit, unless it is a gate itself.
The library is excepted: its own checks cover its readers, and a machine can read no variable. So a reader that you add to a copy of the library is an edit only when you add it.

**Test.** `TestCodeThatComputesWithTheLevelIsAnEdit`. One of its rows had expected no edit here, and now expects one.
