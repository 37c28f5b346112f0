# A kill during recovery spoilt a seal that had counted

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** Two of four rebooted hosts were killed while they loaded their checkpoints. They booted `unknown`, and the group stayed down.

**Cause.** The note that the host had found no witness stayed until the end of the recovery, and made the next start disarm it.

**Fix.** The new life begins, and the doubt ends, as soon as the witness is back. A kill within the rounds of questions before that still costs the seal, since [a start must not be repeatable](../seals.md#weaker-rules).

**Test.** `TestAKillAfterASealHasCountedKeepsTheWitnessArmed`.
