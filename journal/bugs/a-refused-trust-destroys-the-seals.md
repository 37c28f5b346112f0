# A refused `trust` had destroyed the hosts' seals

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** `trust` of too few sealed nodes said that nothing was changed. A fourth machine then no longer opened any group.

**Cause.** It had the hosts forgo their seals before it checked anything.

**Fix.** It first makes its plan with the sealed nodes taken for unsure ones. A refusal that needs their data comes afterwards, says that the seals are gone, and has exit code 3.

**Test.** `TestNeitherARefusedTrustNorAFlappingHostCostsTheSeals`.
