# A referee that returned stopped a node, for a loss that had been accepted

**Found by** an independent tester (a model) of [the rule for referees](../weighing-referees.md). No release had it.

**How it showed.** A lone node lost its disk while one neighbour was down, and the operator accepted that. When the neighbour returned, the node stopped and asked again.

**Cause.** Only the very positions that had been heard at that start were noted as given up. The silent neighbour had an earlier one.

**Fix.** A noted position stands for all of its log with no later clock. That is so only if the boot's own clock was beyond it, so a wrong time of day can cost a second consent, and never hides a later loss.

**Dropped.** Giving up the whole log, or all up to a place in it. After an old disk the same log passes the same places again.

**Left.** A referee that knows of a later flush than any that was named asks for a new consent, since that is a further loss.

**Test.** `TestARefereeThatReturnsDoesNotBringUpAnAcceptedLoss` in `ops/cluster`.
