# `rotate certificate --revert` locked clients out of a machine that had joined

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** After it, clients that check addresses refused each node of the new machine.

**Cause.** `resize` renews the cluster's certificate only while that is shown, and `--revert` did not look at its addresses.

**Fix.** It signs a new one if a node's address, or that of its goal, is lacking. Without the authority's key it then refuses.

**Test.** `TestTheClustersCertificateComesBackValidForMachinesThatHaveJoined`.

**Cost.** None measured.
