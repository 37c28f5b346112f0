# One `TIME` closes the way back to 0.4.0

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** After one read of the time, `upgrade --reverse` to 0.4.0's store exits with 2: `now no longer has its initial value`. Nothing is lost, and [the level rises again](a-refused-reversal-stops-expiry.md).

**Cause.** The read rides with an entry that sets `now`, and a conversion takes any change of a variable that it gives up for lost data.

**It is not fixed.** A conversion that dropped `now` would leave replicas with different times if the reversal were undone half way. The entry that lowers the level would have to reset it.
The tool lowers the level in stages, so that entry comes at a level which replicas of 0.5.0 know too, and the leader would have to mark it. After a refused reversal the group's time could then go back. That was not tried.

**Test.** `TestAReadOfTheTimeLeavesTheWayBackOpen` is expected to fail.
