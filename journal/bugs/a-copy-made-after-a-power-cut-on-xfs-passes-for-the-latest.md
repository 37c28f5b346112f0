# On XFS, a copy that was made after a power cut passed for the latest

**Found by** an independent tester (a model) of [the receipt's seal](a-backup-written-over-its-folder-passes.md).

**How it showed.** A folder was backed up after a power cut, and gave five more tickets. After another cut the backup was written over it, and a ticket was given again.

**Cause.** Only the seal's name was flushed, so the cut left it empty. An empty seal shows nothing, and so did its copy, for good. On ext4 a rename over another file writes the data first, which hid this.

**Fix.** The seal is flushed before it gets its name.

**Left.** An empty seal still counts for nothing, since a power cut under 0.5.0 leaves one in the only copy. So a backup of such a folder passes if it is written over the folder.

**Cost.** A host that needs the latest disk and has no referees flushes one more small file in each flush. Other hosts do so every 5 s, off their loops.

**Test.** `TestASealIsOnTheDiskBeforeItHasItsName` in `wal` asks the kernel for the seal's unwritten pages. It shows nothing on tmpfs.
