# During a move, `replace` called a serving majority fenced

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two machines of a group of three were cut off, one of them while `resize --remove` was rebuilding its node. `replace` of both said that they were fenced, and they went on confirming writes on their side.

**Cause.** It counted each node at its host in the roster, though the old host had never heard of the move.

**Fix.** `placement.Holders` gives each host that may still run a node. The node counts as old if one of those is replaced, or if the one that it is being moved from is silent.

**Test.** `TestReplaceCountsTheHostsThatNodesAreMovingFrom`.
