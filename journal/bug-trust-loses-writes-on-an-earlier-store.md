# On an earlier release's store, `trust` can still lose a named node's writes

Found by an independent tester (a model), with today's tool and the store of 513a21a5. A sure, stale node returned while `trust` ran, and elected a leader with an empty named node. `trust` and `verify` both exited with 0.
The manual had dropped its advice to keep such nodes stopped, and now has it again for these stores.

**Cause.** [The fix](bug-trust-loses-a-named-nodes-writes.md) is in the store's design, and a cluster keeps its design until it is upgraded.

**Open.** `TestAReleasedStoreKeepsTheNamedNodesWritesToo` is expected to fail. That entry lists what was considered for the tool alone: none of it binds a node that the tool cannot reach.
A refusal could leave the group shut for good, since an upgrade needs groups that can spare a host, or an answer from every machine.
