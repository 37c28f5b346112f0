# A restore during the upgrade from 0.4.0 made replicas differ

**Found by** the checked upgrade from 0.4.0, which the mixed model of `moving.cfg` refused for `TablesFollowTheLog`.
On three real nodes, a restore beside one of 0.4.0 exited with 0. That node later led, and gave a key no expiry; `verify` found `TablesAgree` false.

**Cause.** A level holds commands back by their op, and `restore` is an old op with new steps. A new leader logged `rows`, and a follower of 0.4.0 applied that as nothing.
Its count of loaded pairs then lagged, so it also skipped each later `load`. No test saw it, since the audit upgrades with `--unchecked`.

Two more faults would have kept the check from passing:

- The mixed model gave `rows` to a leader of 0.4.0 too, whose gateway has no such command. It compared the ports' commands without their backups'.
- With transfers, one mixed model took 88 s to load and search, in place of 3. The search for a node's state walked each operator at each call.

**Fix.** `restore` is one of the store's `LaterOps`, and `instep restore` waits while a group says that it is not enabled.
To hold back only the new steps would let a restore stop a cluster that it cannot then load. The mixed model knows a port's backup, and the search skips operators that read no variable.

**Test.** `TestARestoreWaitsUntilNoNodeRunsTheFourthRelease`, `TestARestoreWaitsUntilItIsEnabled` and `TestAGatewayMakesOnlyTheStepsOfARestoreThatItDeclares`.
The search of `moving.cfg` passes, but its walks have changed, and at the default effort they also pass without `LaterOps`. On the real nodes, the restore now exits with 3, and is right after the upgrade.
