# A power cut before a host's first boot cost it its founding

**Found by** a reading of the code. On real hosts the cut was made by deleting what a reboot takes from `/dev/shm`.

**How it showed.** On one machine, the next `up` said that a node's data was missing, and asked for `--revive`, though the node had never run. On several, `--found` was refused once any file of a log was there.

**Cause.** The ticket that lets a host found its nodes is in memory, so that no backup brings it back.

**Fix.** A founding also leaves a file in `run/`, which any boot of the host deletes, durably, before its first step. On one machine that file stands for the ticket: a copy that has it is a copy of the whole cluster from before that boot.
On several it only lets `--found` be given again, for the hosts that have it. There a snapshot could bring it back to one machine, which would vote as if it had lost nothing.

**Tests.** `TestAPowerCutBeforeTheFirstBootDoesNotCostTheFounding` and `TestAMachineWhoseFoundingAPowerCutHasEndedCanBeFoundedAgain` in `ops/cluster`, which failed before.

**Cost.** A few flushes for each host, once.
