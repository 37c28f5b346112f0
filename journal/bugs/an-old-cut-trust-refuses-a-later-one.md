# An old run of `trust` that was cut short made a later one refuse

**Found by** an independent tester (a model) of [the fix for a repeated `trust`](a-repeated-trust-drops-a-sure-nodes-writes.md), which caused it. That fix stays, since the old bug lost data.

**How it showed.** A run was cut short, and the group recovered when an absent node returned. Later, two of the nodes that were sure then lost their power. Naming either was refused for lack of the other, and naming both as too many.
It showed in 3 of 3 runs. No data is lost, and the refusal's hint works: stop one of the two hosts.

**Cause.** Only a finished run clears the folder's list of nodes that were sure. The tool does not ask whether the group has served since.

**Fix.** A run also notes who was to get its order. Any other node that is sure in that run's lineage has caught up from a leader, so the group has served, and the list is dropped.
The refusals can only contradict each other if there is such a node, or if the list is of several unfinished runs. `trust-lineages` has one more optional field. A run of 0.5.0 lacks it, and is treated as before.

**Weighed, and not built.**

- Taking a term beyond the era's first for an election. A node that hears of the era and then gets its order is in such a term with none, so the loss would be back.
- Taking a rise of `applied` for one. A leader of the old era can cause that.
- Clearing the list when a repeated run finds the group serving. It does nothing for an operator who sees it serve, and repeats nothing.

**Test.** `TestAnUnfinishedRunIsOverOnceItsGroupHasServed`. It tests the rule, and not real nodes.
