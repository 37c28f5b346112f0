# A guard's waiver outlasted an edit of its operator

**Found by** an independent tester (a model) of the checks.

**How it showed.** `await Room(Flushed(count))` was waived while `Room(n) == n >= 0`. The waiver still held with `n < 10`, and the node sold 50 of a stock of 10.

**Cause.** Such a waiver's digest had only the written text of the condition.

**Fix.** It is the digest of every other waiver, without the statements behind the place.

**What failed.** The documented way to add a command then ended two of the store's waivers, which reach its list of new commands. So these digests leave out the constants that the design's `level` is made of.

**Test.** `TestAWaiverOfAGuardLapsesWithWhatItsStatementUses` and `TestAWaiverOfAGuardIsForEveryLevel`.

**Cost.** Eight of the store's waivers have new names.

**Since then.** d56943b2 gave [all waivers one digest](a-waiver-outlives-an-edit-of-its-inputs.md), and deleted the second test.
