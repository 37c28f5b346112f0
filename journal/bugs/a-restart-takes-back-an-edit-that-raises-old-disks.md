# `restart` took back an edit that raised `old_disks`

**Found by** an independent tester (a model) of [the fix for a copied cluster file](a-copied-cluster-file-takes-old-disks-back-for-good.md), which caused it.

**How it showed.** After `set old_disks=0`, the tester edited each machine's file to 1, and ran `restart --machine`, as the manual allowed. Each exited with 0, and all files went back to 0. One old disk then lost a confirmed write.

**Cause.** A host cannot tell an edit from a copied file, and takes the value that `set` last gave.

**A first fix** had `restart` refuse a file that lacks that value. A host that was restarted by other means still took the edit back, with one line in its messages.

**Fix.** It need not tell the two apart if the file's value is the safer one: a higher `old_disks`, or a stricter `strict_writes`. That stays, until the next `set`. `restart` refuses any other edit of those keys or of `repair_after`.

**Cost.** A copied file can bring such a value back after `set` has relaxed it. That machine then waits for more nodes, or refuses more writes, until `set` is run again.

**Test.** `TestAnEditIsTakenBackOnlyIfItIsLessSafe`.
