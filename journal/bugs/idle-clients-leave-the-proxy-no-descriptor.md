# Idle clients left the proxy no descriptor with which to follow a leader

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** Under `ulimit -n 1024`, writes failed for as long as 1,100 clients stayed.

**Cause.** The cap on clients was a constant.

**Fix.** It leaves room for each group's lanes, and a client that is turned away is closed at once.

**Test.** `TestClientsLeaveDescriptorsForTheCluster`.
