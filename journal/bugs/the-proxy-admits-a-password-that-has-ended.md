# The proxy admitted a password that had ended

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** After a cut-off machine was removed and the password rotated, the old password read and wrote through the proxy, and the new one was refused.

**Cause.** The first node that answered judged each login and each survey, with or without a majority.

**Fix.** A `TICKET` follows the login, and only a node that answers it counts. The proxy's own passwords go between, so that a refusal can be proven too. A survey takes from other nodes only further addresses to ask.

The first try did not ask the addresses that a survey had just learnt, and so lost a leader that had moved. In a design without `TICKET`, a node's claim to lead stands in for the read.

**Cost.** A login takes a round of the group, and fails while no group has a majority.

**Test.** `TestANodeWithoutAMajorityJudgesNoLogin` and `TestALoginWaitsForAnElection`.
