# `restart` took back an edit that raised `old_disks`

**Found by** an independent tester (a model) of [the fix for a copied cluster file](a-copied-cluster-file-takes-old-disks-back-for-good.md), which caused it.

**How it showed.** After `set old_disks=0`, the tester edited each machine's file to 1, and ran `restart --machine`, as the manual allowed. Each exited with 0, and all files went back to 0. One old disk then lost a confirmed write.

**Cause.** A host cannot tell an edit from a copied file, and takes the value that `set` last gave.

**Fix.** `restart` refuses a file that lacks that value, and names `set`.

**Left.** A host that is restarted by other means still takes the edit back, with a line in its messages. The manual says that a higher value protects only once `set` has exited with 0.

**Test.** `TestARestartRefusesAnEditThatWouldBeTakenBack`.
