# An upgrade and a removal each waited for the other

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** `upgrade --stop` asked for a dead machine to be removed, and `resize --remove` for the upgrade to end.

**Cause.** Hosts refused every change of the placement during an upgrade.

**Fix.** They now tell `resize` of the upgrade, and it goes on if only nodes of dead machines are to move. Joins and automatic repair still wait.

**Test.** `TestADeadMachineThatHoldsUpAnUpgradeCanBeRemoved`.

**Cost.** None measured. Hosts of 0.5.0 still refuse.
