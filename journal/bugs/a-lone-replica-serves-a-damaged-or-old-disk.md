# A store with one replica served a disk that it knew to be damaged or old

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** With `replicas = 1`, a host was killed, and started on an older data folder or with one bit of its log flipped. It led at once, and `GET` gave a value that was 301 acknowledged writes old.
A start on an empty data folder also replaced the receipt and the referees' positions, so that the real disk was later called an old one.

**Cause.** A host left an old disk to any design that arms its witness, which is to catch up. But an unsure node that is its whole group is a quorum by itself.

**Fix.** A group of one needs the latest disk, whatever its design. It also needs a disk with data wherever a receipt shows that it has run. The refusal changes no file.

**Test.** `TestALoneReplicaRefusesADiskThatHasLostData`.

**Cost.** Such a host makes two writes for each small flush, as others do that must tell a torn flush from rot.
