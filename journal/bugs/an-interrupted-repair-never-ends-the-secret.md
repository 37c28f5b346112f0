# An interrupted repair never ended the secret

**Found by** an independent tester (a model) of the fix that renews the secret after a repair.

**How it showed.** The repairing machine's processes were killed while the new node was being rebuilt. Its next try deleted the note of the renewal, and the removed machine stayed in the roster. Its folder could still back up every key.

**Cause.** A machine counts as departed only at the end of a repair. The retry saw none that had, and took the renewal for done.

**Fix.** The note names the machine, and the retry finishes its removal first.

**Still open** if the repairing machine is lost for good, with its note. A plain `resize` then finishes the move, and leaves the dead machine as a spare. `resize --remove` of it ends the secret.

**Test.** `TestARepairThatIsKilledStillEndsTheSecret`.
