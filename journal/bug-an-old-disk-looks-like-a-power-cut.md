# An old disk that no copy goes beyond passes as a lost tail

**Found by** an independent tester (a model), with [the long loss](bug-long-loss-passes-as-lost-tail.md). **It is open.**

**How it shows.** A host reboots on an old disk, no other node has read from what is gone, and `verify` passes with a lost tail. That needs one of these: the cluster keeps no copies,
the host was cut off from its keeper, the old disk was cleanly stopped while the copy was not live, or the whole group goes back together with its copies.

**Cause.** The files are those that a power cut or a stop at that moment would have left, followed by a long time down.

**What was tried.** A loss of over 2 s under a copy that was not live is now a gap. Doing the same for the cases above was rejected: every power cut of a whole machine, and every reboot of a cluster without copies, would be a gap for good.

**Test.** `TestAnOldDiskThatNoCopyGoesBeyondIsNoPass` in `trace/verify`, which is expected to fail.
