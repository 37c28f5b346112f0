# A copy from just before a power cut passed for the latest

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** A running folder was copied, gave three more tickets, and lost power. With the copy written over it, it gave ticket 3 again.

**Cause.** [The receipt's seal](a-backup-written-over-its-folder-passes.md) was made anew only every 5 s.

**Fix.** A host that needs the latest disk renews it at the first tick after a flush, off the loop, and flushes its folder.

**Test.** `TestABackupThatIsWrittenOverItsFolderIsACopy`, whose last case now leaves a millisecond where it left a minute.

**Left.** A tick of 20 ms, and that flush. To close it, each reply would wait for the file system's journal.

**Cost.** Up to 50 small files and flushes a second on such a host while it writes. It was not timed.
