# A lone node's first disk passes while its former referees are silent

**Found by** [the model](../weighing-referees.md) of a node that arms no witness.

**How it showed.** A node is its whole group. Each referee that had heard from it was replaced, by joins or moves, before the new ones had. The node then started on a disk that was empty, `run/` included, or from before its first confirmed step.
Its former referees were asked, and would have refuted that disk. If they were all silent, it served.

**Cause.** Such a disk does not know that any referee has heard of it, and so looked like that of a new host.

**Fix.** Once a machine has joined or a node has moved, the cluster file says which hosts are not new. Those need a referee that knows a position, whatever their disks say.
Only a fork whose move has not ended may be new, or a replacement on an empty disk if no host has left. Without a witness, those wait for every host that could have been their referee.

**Wrong guesses.** Waiting for all hosts looked enough. But a former referee may have been removed, and the model still failed 32 walks of 5,000, with a first disk that had its witness.
It had also been feared that each repair would wait for the dead machine. It does not, since an empty disk in a group of several is not compared.

**Dropped.** Working out the former referees from the cluster file. It does not say when each host was closed.

**Cost.** In a cluster that has changed, a lone node's replacement waits for all other machines, or for consent. It always needs consent once a host has left. So does a move whose witness was lost wait for all machines.

**Left.** A fork counts as new for as long as its move lasts. If its referees change meanwhile, and it also runs on a second computer, its first disk could pass with its witness. That was not run.

**Tests.** `TestAnEmptyDiskDoesNotPassWithNeighboursThatNeverKnewIt` on real hosts, and `TestAFirstDiskWaitsForItsFormerReferees`. The model's walks now begin before any referee has heard of the node.
