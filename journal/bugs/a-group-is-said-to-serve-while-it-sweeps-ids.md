# A group was said to serve while it swept ended ids

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** A million ids ended while the cluster was down. After `up`, writes got `ERR outcome unknown` for 7 to 8 s.

**Cause.** Requests wait for alarms that are due, and each alarm of the ids looks through 20 KB of rows.

**Fix,** behind level 56. An alarm's ticket says how late it is. One of the ids' that is over a second late only sets itself anew, spread as a new one would be.

**Rejected,** on paper. To skip a late sweep would leave a store that is full of ended ids full for good.

**Test.** `TestTheCornersOfIdsAndTransfers`. In one run of the finder's script, the first write then came after 0.5 s.

**Cost.** The memory of those ids comes back over minutes. Requests still wait while the alarms are set anew, 128 in an entry.
