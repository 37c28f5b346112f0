# A dead referee keeps a majority down after a reboot

**Found by** a tester of [the rule for snapshots](../freshness.md#snapshots). It is **open.** The store arms its witness, so it is affected only with one node in a group.

**How it shows.** A durable design that does not arm its witness, such as `register`, runs on several machines. All lose power, and one never returns. Or, of three, one reboots while another is down.
The rebooted hosts stay `unvouched`, though their disks are whole and a majority runs.

**Cause.** A host without a witness needs all its referees, or a majority of them that have booted. After a power cut of all, none has booted. Of three, one referee is no majority of two.
A weaker rule would let old disks vouch for each other. [Seals](../seals.md#what-it-does-not-mend) do not end it.

**Why it stays.** Of three, A confirms a write that only its referee C has heard of. C dies, and A reboots on a snapshot from before the write. A and B then have the same bits as after a plain reboot of A with no such write.
So they either wait in both runs, or one old disk loses a confirmed write. Having both referees hear each write would instead stop the writes whenever any machine is down. Only `old_disks = 0`, or the operator, can rule the snapshot out.

**Way around.** Create the file that `instep status` names. That accepts a loss which may not have happened, and the boot is recorded as one on an old disk. Or arm the witness in the design. With `old_disks = 0` a majority of the group is enough.

**Test.** `TestAMajorityThatDoesNotArmItsWitnessStartsAfterAPowerCut` in `ops/cluster` is expected to fail in both ways.
