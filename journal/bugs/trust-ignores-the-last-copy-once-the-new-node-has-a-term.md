# `trust` went without an offered last copy once the rebuilt node had a term

**Found by** an independent tester (a model) of [the refusal that guards that copy](repair-strands-a-last-copy.md). **Open in part.**

**How it showed.** A repair had begun to rebuild a node, and the other two lost their disks. The removed machine ran, and offered its copy. `trust --accept-loss` of the empty nodes only warned, and the group opened empty.

**Cause.** A named node stands for the copy if it has been given data by hand. The test for that took a term for data, and a rebuilt node has one from the leader's first message.

**Fix.** It must have applied something.

**Still open,** by reading, if the rebuilt node has applied a part of the log. The removed machine would have to say how far its copy goes. `trust` still warns then, and needs `--accept-loss`.

**Test.** None in the project yet.
