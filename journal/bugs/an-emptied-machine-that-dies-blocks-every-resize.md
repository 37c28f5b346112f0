# A machine that died once it was empty blocked every resize

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** A resize was interrupted, its move ended by itself, and the emptied machine died. Each later `resize` said that the design could not do without its data.

**Cause.** Only the tool notes that a move is over, and until then it counted the node as the old host's.

**Fix.** It first ends the moves whose new hosts run their nodes, and whose old ones are silent.

**Test.** `TestAMachineThatDiesOnceItIsEmptyCanBeRemoved`.

**Cost.** None measured.
