# A copy from just before a power cut passed for the latest

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** A running folder was copied, gave three more tickets, and lost power. With the copy written over it, it gave ticket 3 again.

**Cause.** [The receipt's seal](a-backup-written-over-its-folder-passes.md) was made anew only every 5 s.

**Fix.** A host that needs the latest disk, and has no referees, renews the seal and flushes its folder as the last part of each flush. With referees, [those hear of each flush](an-old-disk-loses-all-of-a-partition-unnoticed.md).
The seal is now replaced by a rename. It was removed and made again, and a copy that fell in between had none, and so would have passed however old it was.

**The first fix** renewed it at the next tick, which left 20 ms.

**Test.** `TestABackupThatIsWrittenOverItsFolderIsACopy`, whose last case now has no tick between the flush and the kill.

**Left.** A copy is read file by file. One that reads the log and the receipt before the very last flush, and the seal after it, is no copy of any moment, and passes. So does one that leaves the seal out.

**Cost.** Each flush of such a host waits for the file system's journal. On a busy machine with ext4, a page's flush took 0.17 ms, and 0.49 ms with a removed and remade seal: medians of 300, outside the product, and without the rename.
