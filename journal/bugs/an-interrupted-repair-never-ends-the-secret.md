# An interrupted repair never ended the secret

**Found by** an independent tester (a model) of the fix that renews the secret after a repair.

**How it showed.** The repairing machine's processes were killed while the new node was being rebuilt. Its next try deleted the note of the renewal, and the removed machine stayed in the roster. Its folder could still back up every key.

**Cause.** A machine counted as departed only in a last change, after the one that ended the rebuilding. Between the two, and until the secret had ended, only the repairer knew what was left to do.

**First fix.** A note in the repairer's folder named the machine. That was lost with the repairer. A plain `resize` then left the dead machine as a spare, with the secret.

**Fix.** While a host is `rebuilding`, the roster says whose machine has been given up. The change that ends that stage now also forgets the machine, unless it is back. So any `resize` finishes the removal, and renews the secret.
Every machine that saves a removal notes that the secret must end (`deploy/renewal.go`). A supervisor goes on with either step once it has stood still for 10 s.
Two renewals can now meet. The higher secret wins as before, and an enrolled folder that is left with the lower one fetches it.

**Dropped.** A new field in the roster: hosts of 0.5.0 would drop it, and dead machines can be removed during an upgrade. Renewing whenever a departed machine's secret works: after a `replace`, or a removal by 0.5.0, no operator's folder could follow.

**Cost.** While a spare is away, each machine asks all hosts for their keys every 30 s. A `resize` that both rebuilds and moves nodes hands the checking over twice.

**Tests.** `TestARepairThatIsKilledStillEndsTheSecret`, `TestAPlainResizeEndsTheSecretWhenTheRepairerIsLost`, `TestARepairEndsTheSecretOnceASpareIsBack`.
