# A power cut before a host's first boot cost it its founding

**Found by** a reading of the code. On real hosts the cut was made by deleting what a reboot takes from `/dev/shm`. It is fixed on several machines, and **open on one.**

**How it showed.** On one machine, the next `up` says that a node's data is missing, and asks for `--revive`, though the node has never run. The window is a moment, but for an embedded node it lasts until its program first starts.
On several, `--found` was refused once any file of a log was there.

**Cause.** The ticket that lets a host found its nodes is in memory, so that no backup brings it back.

**Fix.** On a machine of several, a founding also leaves a file in `run/`, which any boot of the host deletes, durably, before its first step. It lets `--found` be given again, for the hosts that have it.

**What failed.** On one machine that file first stood for the ticket, and [a copy brought it back](an-early-copy-founds-the-cluster-again.md). A folder that has never run is what a snapshot of it shows, so nothing on its disk may found it unasked.

A file that names its own birth, as a seal does, would tell a copy. It was not built, since an image of the machine with the prepared folder would then found the cluster again at each restore, where today it is refused.

**Tests.** `TestAMachineWhoseFoundingAPowerCutHasEndedCanBeFoundedAgain` in `ops/cluster`, which failed before. `TestAPowerCutBeforeTheFirstBootDoesNotCostTheFounding` is expected to fail.

**Cost.** A few flushes for each host, once.
