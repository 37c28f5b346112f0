# A library that loses its route to the leader while idle was not served

Found when a busy machine delayed `TestALibraryThatLosesItsRouteToTheLeaderIsServedAgain` between its write and the loss of its route.

**Cause.** A leader whose requests have stopped [probes its last client](../sick-machines.md#a-leader-without-clients) once, a second later. If that is answered, it takes the client for idle and never asks again.
A stock library that then loses its route asks the others only for the slot map, so the lead stays where it is. No data is lost.

**Not built at first.** The kernel repeated an unanswered probe only after 20 s, so with a probe each second any one lost packet could have moved the lead of an idle application.

**Fix.** The leader goes on probing that connection, and the kernel repeats each second. A client that has once answered is missed after 3.4 s of silence, which allows for two lost probes.
The lead then moves only if a peer has heard from a client in the last 2.5 s. Before, any visit since the last request counted, which after a long idle time says nothing.

**Cost.** For each idle group, a probe and its answer each second, and a system call about every 3 s. Its effect on an idle host's processor was not measured.

**Tests.** `TestAnIdleClientIsMissedOnceItHasLeftSeveralProbesUnanswered`, and `TestALibraryThatLosesItsRouteWhileIdleIsServedAgain` in `e2e`, which was expected to fail and now requires that the leader notices within 10 s, and a served write.
