# `resize` found no room where there was some

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** Adding a machine in one zone, and removing one from each of two others, was refused. Two resizes reached just those machines.

**Cause.** The planner never took a choice back, and a node that changes its zone counts in both.

**Fix.** A group that finds no room is planned afresh, and each node that can stay in its zone then does.

**A wrong guess.** Dropping the goals looked enough, since the planner seemed to keep zones first. It does so only where the least loaded machine is in that zone anyway.

**Test.** `TestAResizeTakesBackGoalsThatLeaveNoRoom`.

**Cost.** Such a group is placed with less regard to load.
