# A death during a resize left two refusals that named each other

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** A machine died while the cluster grew. `--remove` asked for the first resize to end, and that one asked for `--remove`.

**Cause.** The earlier goals were kept, and left the dead machine's node no place.

**Fix.** A group that finds no room is [planned afresh](resize-finds-no-room-where-there-is-some.md).

**Test.** `TestAResizeTakesBackGoalsThatLeaveNoRoom`.

**Cost.** None measured.
