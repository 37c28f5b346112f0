# A declared command with the op `join` stopped its group

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** `JOIN bob` was logged as the library's own entry, and every replica failed on it at each start.

**Cause.** Only `Examples` were held to the reserved ops. The trial of declared commands skipped those ops, since the library declares some itself.

**Fix.** The trial is told each command's name, and allows a reserved op only to `TICKET`, `SCAN`, `SESSION.OPEN` and `SESSION.SETTLE`.

**Test.** `TestACommandMustKeepToWhatIsDeclared`.

**Left.** `--unchecked` skips the trial, and a group that has logged such an entry is not mended.
