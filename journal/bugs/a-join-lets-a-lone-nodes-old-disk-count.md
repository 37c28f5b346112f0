# A join while a machine was down let its old disk count

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** A machine with a moved node of `tickets` lost power, a spare joined, and the machine came back on a snapshot. It gave ticket 3 again.

**Cause.** Referees follow from the present ring of machines. The spare knew no position, which passed for agreement, and the former referee refused to speak.

**Fix.** [One function](../weighing-referees.md) weighs all answers. After any join or move, a host without a witness asks every other machine's hosts. A former referee may refute, and cannot vouch.

**Test.** `TestEveryVerdictOnALoneLog`, and `TestAJoinLetsNoOldDiskCount` on real machines' folders.
