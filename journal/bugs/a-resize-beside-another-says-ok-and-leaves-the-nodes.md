# A `resize` beside another said that it had emptied a machine, and had not

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A second `resize` dropped the goals of the first, which then said "Moved 4 nodes", and exited with 0.

**Cause.** It reported its plan as its result.

**Fix.** It looks at the roster when it ends, exits with 3 if a machine to remove still holds a node, and counts the nodes that have changed hosts. To plan again by itself was not chosen: two commands could fill each other's machines without end.

**Test.** `TestAResizeWhosePlanWasDroppedIsNotFinished`.
