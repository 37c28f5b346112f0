# After an old disk was accepted, new payments to other groups vanished

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** The bank with one replica came back on older data, and the operator accepted that. Of 25 new payments, all confirmed, 20 never arrived.

**Cause.** Parcels are numbered within an incarnation, and only `trust` begins another. A lone unsure node is a quorum without it, so it used 20 numbers again.

**Fix.** Before it boots on such a disk, the host notes that with the data. It keeps the node from its first step until the order of `trust` is queued, also over restarts, and `resize` refuses meanwhile.

**Test.** `TestALoneReplicaThatHasGoneBackServesOnlyInANewIncarnation`.

**Rejected.** The host could begin an incarnation by itself, but nobody would get the list of doubts.

**Left.** The tester saw the same in groups of three with `old_disks = 0`, a power cut and an old disk. That setting promises that there is none, and nothing then shows it.
