# `trust` lost writes that named nodes held

Found by an independent tester (a model). With five nodes named, the three empty ones elected a leader, which overwrote the other two.

**Cause.** Each named node became sure, and any majority of those could elect.

**Fix.** No more than a bare majority becomes sure, so an election needs each of them. Nodes that have never been in a term are left out to make room. Any other surplus is refused. The command waits until the group serves.

**Tests.** `trust_test.go` in `cluster`, and the model in `seatmodel`.

**Cost.** Four nodes of five that all have data cannot be named together: the status does not say whose log is newest, and `applied` may lag the log.

**Not fixed.** A sure node that the tool cannot reach may still take part in that election. That needs a change of the design, such as a quorum of the named nodes, which was not tried. A node that returns later [is safe](bug-trust-returning-node-takes-the-lead.md).
