# A referee's old disk vouched for another old disk

**Found by** an independent tester (a model) of [the rule for referees](../weighing-referees.md).

**How it showed.** Of five nodes that arm no witness, m1 confirmed a write that m2 and m3 had heard of. m2 went back to a snapshot, and was accepted, since its own log had not grown. m3 died. m1 then returned on a snapshot, and served without the write.

**Cause.** A majority of referees was enough if their own disks had been accepted. But the positions that they keep are no part of their logs, so that says nothing of those.

**Fix.** A referee keeps each position in memory too. It counts towards such a majority only while the two agree. Otherwise all referees must answer, and the three disks that know of a write are then more than a minority.

**What the first fix missed.** A second tester showed both. A referee's note of a start on another computer goes back in the same way, so a host served on its first computer. Such a referee now answers as if it had that note.
And one whose `/dev/shm` was emptied while it ran counted for nobody. The process now remembers what it has stored.

**Cost.** A write to memory for each report. If a referee has rebooted while the host was down, the host needs the other three, where any three did before. A host that has only restarted then asks as after a reboot.

**Left.** A node that is its whole group confirms once one neighbour has heard. If both go back, every machine has the bits of a power cut of those two, as when [all disks go back](an-old-disk-looks-like-a-power-cut.md).
Waiting for both neighbours would stop the node whenever either is down, and three old disks would still do it.

**Test.** `TestAPositionThatMayHaveGoneBackDoesNotStandForASilentReferees` in `freshness`. It tests the referee's answer, and not real hosts.
