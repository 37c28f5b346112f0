# On an earlier release's store, `trust` can still lose a named node's writes

Found by an independent tester (a model), with today's tool and the store of 513a21a5. A sure, stale node returned while `trust` ran, and elected a leader with an empty named node. `trust` and `verify` both exited with 0.

**Cause.** [The fix](trust-loses-a-named-nodes-writes.md) is in the store's design, and a cluster keeps its design until it is upgraded.

**Fix.** Nothing that the tool does binds a node that it cannot reach. So if a design has no [lineage](../incarnations.md), `trust` refuses while a node is absent.
At first `--absent-stay-off` overruled that, and a node that returned all the same overwrote writes. The flag is gone. It was thought that a refusal could leave the group shut for good, but a host can always be started on an empty disk, or replaced.

**Cost.** Such a group needs a machine for each node before it opens.

**What no fix can reach.** The old machines after `replace` of a majority. They have heard nothing, so they start with the same bits, and see the same silence, as a majority whose minority is cut off. That one must serve.
So they confirm writes to any client that reaches them. The others refuse their links, and `replace` exits with 3 and says to keep them off.

**A wrong guess.** The first try knew such a store by a level below 32. That of 513a21a5 has the same level as 0.4.0's, and the test failed. The store of 0.4.0 needs the refusal too, since [its eras can collide](two-unconnected-trusts-can-draw-one-era.md).

**Test.** `TestAReleasedStoreIsTrustedOnlyWithAllItsNodes`.
