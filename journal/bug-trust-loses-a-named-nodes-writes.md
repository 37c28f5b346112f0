# `trust` lost writes that named nodes held

Found by an independent tester (a model). With five nodes named, the three empty ones elected a leader, which overwrote the other two.

**Cause.** Each named node became sure, and any majority of those could elect.

**Fix.** No more than a bare majority becomes sure, so an election needs each of them. Nodes that have never been in a term are left out to make room. Any other surplus is refused. The command waits until the group serves.

**Tests.** `trust_test.go` in `cluster`, and the model in `seatmodel`.

**Cost.** Four nodes of five that all have data cannot be named together: the status does not say whose log is newest, and `applied` may lag the log.

## A sure node that gives the tool no report

A reading of this fix found that such a node is not counted, so that more than a bare majority is sure. Real nodes showed it: of three, one had a key, one was empty, and the third was sure of an older disk and hidden from the tool.
`trust` of the first two succeeded, the last two elected a leader, and the key was gone. The first node was drained, to stand for a slow one.

**Fix.** A host's report lists the hosts that are connected to it. `trust` refuses, before any order, while a node of the group gives no report though its host is connected to one that does, or is seen to run, start or hang.
Hosts of earlier releases list none, so there only the second sign counts.

**Tests.** `TestTrustRefusesWhileOnlyItsPeersReachANode` and `TestOnlyAHostThatShowsNoLifeIsAbsent`.

**Cost.** A hung or starting host must answer or be stopped first. One that has just lost its power counts as connected for 2 s.

**Open.** A sure node that comes back between that look and the election can still take part in it. `TestASureNodeThatReturnsDuringTrustLeavesTheNamedNodesWrites` is expected to fail.
A node that returns later [is safe](bug-trust-returning-node-takes-the-lead.md). These were considered for the tool alone, and not built:

- Draining all but the fullest named node. A drained node still votes, so the one that returns can win.
- Relying on the new era. A node in no era follows any, and the pre-vote lifts it into this one.
- Having hosts shun the absent ones until the group serves. That must outlast their restarts and the tool's death, and cuts the hosts' other groups too.

The sound fix is in the store's design, and was not tried: the order names the chosen nodes, and until it has had a leader, a trusted node supports only a quorum that has them all.
