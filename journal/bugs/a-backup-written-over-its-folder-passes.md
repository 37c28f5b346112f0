# A backup that was written over the cluster's folder passed for the latest

**Found by** an independent tester (a model) of the fix for [copies of a whole folder](an-old-disk-looks-like-a-power-cut.md).

**How it showed.** A backup was put back as by `rsync --inplace` or `cp -a B/. D/`. After a reboot, `tickets` gave ticket 2 again, and `verify` passed.

**Cause.** A host knew a copy by its receipt's time of birth, and a file that is overwritten keeps that.

**Fix.** Beside the receipt is a *seal*, which holds only its own birth. It is made anew at each start and stop, and whenever the receipt is flushed. So an older seal that is written over it names another birth, and the folder counts as a copy.
A seal that is missing or garbled shows nothing, so a power cut or a full disk causes no refusal. Earlier releases pass over it. It has [since been flushed](a-copy-made-after-a-power-cut-on-xfs-passes-for-the-latest.md).

**Rejected.** To make the receipt itself anew. It is written after each flush, and those writes would have to wait for the new file.

**Left.** A backup from the last 5 s of writes before a power cut, which was [mended later](a-copy-from-just-before-a-power-cut-passes-for-the-latest.md).

**Test.** `TestABackupThatIsWrittenOverItsFolderIsACopy` in `wal`, whose three cases failed before.

**Cost.** A small file is deleted and made every 5 s on a host that writes, off its loop and unflushed, and a start flushes one more folder. Neither was timed.
