# A proxy that was paused through a resize lost the cluster

Found by an independent tester (a model).

**How it showed.** All nodes moved to other machines while the proxy was stopped. It woke, logged that the cluster was out of reach, and closed each client.

**Cause.** It knew only its seeds and the nodes' former addresses, where nobody listened.

**Fix.** A machine's first host runs on when its nodes have left. It now listens at the machine's first port, takes a login, and answers `CLUSTER SHARDS`, which is what a proxy asks its seeds. Any other command closes the connection, so that libraries go elsewhere as before.

**Not built.** The hosts' endpoint for tools would cover every machine, but the proxy would need its addresses, and a second kind of TLS.

**Tests.** `TestAProxyFindsTheClusterByAMachineThatHasLostItsNodes` and `TestASignpostGivesOnlyTheMapAndOnlyAfterALogin`.

**Cost.** A spare keeps that port. **Limit.** One of the seeds must be the first port of a machine of the plan that still runs. A machine that joined later keeps no such port.
