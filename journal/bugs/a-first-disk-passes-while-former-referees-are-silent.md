# A lone node's first disk passes while its former referees are silent

**Open.** Found by [the model](../weighing-referees.md) of a node that arms no witness. It has not been run on real hosts.

**How it shows.** A node is its whole group. Each referee that has heard from it is replaced, by joins or moves, before the new ones have. The node then starts on a disk that is empty, `run/` included, or from before its first confirmed step.
Its former referees are asked, and would refute that disk. If they are all silent, it serves.

**Cause.** Such a disk does not know that any referee has heard of it, and so looks like that of a new host.

**Weighed, and not built.** To wait for all hosts would keep each new host down while any machine is dead, as in a repair. A fix would work out the former referees from the cluster file's history, and wait only for those.

**Test.** `TestAFirstDiskWaitsForItsFormerReferees` in `evidence` is expected to fail.
