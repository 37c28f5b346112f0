# A move to an equal disk halved its room, and stopped writes

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** After a move of a store that was 80% full to a machine with the same disk, every write got `OOM`.

**Cause.** Free space was shared by hosts, and a joined machine's first host, which never has a node, took half. It also took a node's share of the memory.

**Fix.** Hosts share the free space by their nodes. One without nodes takes none from the others, and only the least budget of memory.

**Test.** `TestHostsShareADiskByTheirNodes`.

**Cost.** None measured. A host still works its share of the disk out only when it starts.
