# A power cut just after a folder's move lost all that the store held

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** A store was moved by the manual's steps, took 100 writes, and lost power. Every checkpoint then had 0 bytes, and all five nodes booted `blank`.

**Cause.** `cp` flushes nothing. Recovery took any checkpoint, and the segments before the last one, to be durable, as they are when the host has written them.

**Fix.** Recovery flushes each checkpoint and segment that it has read, before the first step. That also covers data that is brought back by hand. `adopt` flushes the whole folder, with its programs, before the original learns of its heir.

**Test.** `TestRecoveryFlushesAllThatItRestsOn`. The tester's script, which shuts an ext4 disk down, checks `adopt`.

**Cost.** One flush for each node at each start.
