# A broken invariant was laid on whichever node moved last

**Found by** an independent tester (a model). `first_bad` was a read at another node, hundreds of events later.

**Cause.** Nothing went back from the bad cut.

**Fix.** `culprit.go` replays the group from the last good cut, one event at a time in the clock's order. If the logs no longer allow that, as when a node changed disks between the two cuts, the last event of the bad cut is named as before.

**Test.** `TestTheEventThatBrokeAnInvariantIsNamed`.

**Cost.** The alert waits for a replay of the group from its last checkpoints.
