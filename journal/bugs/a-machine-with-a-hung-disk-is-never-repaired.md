# A machine whose disk hung was never repaired

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** With one file system frozen, `status` called the machine dead, and no repair began.

**Cause.** A supervisor's only sign was a missing link, and a host whose disk hangs keeps its links.

**Fix.** It also asks each linked machine for its status, and counts one that hangs as silent, as the tools do.

**Test.** `TestAHungPeerCountsAsUnlinked`.

**Cost.** One more call every 3 s to each machine that shares a group.
