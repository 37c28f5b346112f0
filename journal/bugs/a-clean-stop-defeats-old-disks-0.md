# With `old_disks = 0`, a clean stop kept three machines down

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** One of five stopped cleanly before a power cut. With two others it stayed `sealed`.

**Cause.** The wait for three referees did not look at the setting.

**Fix.** A host forgoes its seal once it and those that answer are a quorum of unsure nodes.

**Test.** `TestAMajorityThatStoppedCleanlyServesIfNoDiskGoesBack`.
