# A reboot in the founding leaves a cluster that does not serve, and `status` gives no advice

**Found by** an independent tester (a model) of the operator's tools. It is open, and has no test yet.

**Promise.** docs/operating.md: "Give the flag again to a machine that reboots meanwhile", and if a group does not serve, `status` "says what would open it".

**Steps.** Three machines start with `--found`. m1 has been founded, and m2 and m3 are still `founding` (a cut link holds that moment). Those two reboot, and get `--found` again.

**Expected.** The cluster serves.

**What came.** Both stop with "this host now counts as one that has lost its disk", and return unsure. After 25 s no group serves, `status` has no "to open" line, and the verdict has two gaps. 2 of 2 runs. With kills in place of reboots it serves (1 run). `trust` was not tried. K66 and K67 have other triggers.

**Cause.** A reboot loses the ticket, and another is drawn (machine/found.go, `drawTicket`). m1 saw the earlier one, so freshness/founding.go:52 refuses. The missing advice is probably the lead at ops/cluster/outage.go:34.

**Sketch of a fix.** Found in two rounds, so that no host gives up its ticket before all its referees have theirs accepted; or let a referee that can show it never had a link from the asker accept a new ticket. In any case `status` should say what opens a group whose majority is blank.
