# An upgrade that overlapped a resize said that nodes were down

**Found by** a reader of the code (a model), as a lead. A fixer (a model) then showed it on a real cluster.

**How it showed.** A reversal was paused while it read the data, and a resize from another folder moved two nodes. The reversal ended with 3 and `2 of 6 nodes are down`, though all were well. Running it again finished it.

**Cause.** Machines refuse a resize only once an upgrade has begun there. The upgrade went on looking for the nodes at their old hosts.

**Fix.** When a wait ends in vain, the upgrade asks whether nodes have moved, and then gives that as its reason. It still waits for all of `--timeout` first. Nodes that it cannot see count as unfit, so it restarts no host that their groups need.

**Test.** `TestAnUpgradeDoesNotCallMovedNodesDown`.
