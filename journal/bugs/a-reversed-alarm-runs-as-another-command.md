# After a reversal, an alarm of the removed op runs as another command

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A deposit of 500 is scheduled, and the upgrade that brought its alarm is reversed. When it falls due, all replicas withdraw 500.

**Cause.** The library gave `Step` the op `_alarm` in place of one that it lacked, and counted on a failure. The machine had a withdrawal in its `OTHER` arm.

**Fix.** [A reversal is refused](alarms-split-the-replicas-during-a-reversal.md) while such an alarm is set. So are any other `upgrade` of a running cluster that removes its op, and a restore into a design without it.

**Test.** `TestAReversalLeavesNoAlarmOrMessageBehind`, and `TestAFileThatDoesNotFitIsRefusedBeforeAnyGroupIsClaimed`.
