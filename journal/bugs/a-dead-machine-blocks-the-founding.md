# One dead machine kept a planned cluster from being founded

**Found by** a tester of [the rule for founding](../freshness.md#founding).

**How it showed.** The other machines were given `--found`, and their hosts waited until they had heard from the dead one that the cluster is new. Giving it to `replace` left them blank.

**Cause.** A host is founded only if none of its referees has booted, and a silent one may have. A majority is not enough: [two wiped machines of three are one](a-wiped-machine-is-founded-again.md). They have the same bits as two new ones, so only an operator can know.

**Fix.** Once most of each group have answered, a host names a file by which the operator vouches. The name fits only that set of silent machines. The file is in memory and is spent at the boot, so no script or image gives that word by itself.
A referee that has run still voids the ticket. The late machine starts as one that has lost its disk.

**Dropped.** A flag beside `--found`, which would stay in a unit file.

**Left.** A machine that starts without `--found` before the others have been founded still spoils the founding. No data is at stake.

**Tests.** `TestAMajorityOfMachinesFoundsACluster` and `TestAMinorityOfMachinesIsOfferedNoFounding` in `ops/cluster`.
