# An old copy of a folder retired its newer original

**Found by** an independent tester (a model) of the fix for [a moved folder](a-moved-folders-original-still-starts.md), which caused or left it.

**How it showed.** An old backup of the store's folder started and answered 100. The original, the only folder with the acknowledged 200, was then refused.

**Cause.** Nothing compared the two folders.

**Fix.** A copy takes over only if its log has the block that the original's receipt names, or with `--revive`. It must find that very block: a log that is merely longer may have forked.

**Test.** `TestAnOldCopyDoesNotRetireItsOriginal` in `ops/cluster`, which failed before.

**Since then.** 5f2cc6b6 replaced this mechanism by `retire` and `adopt`, and deleted that test. `TestACopyOfAFolderThatWasNotRetiredCannotTakeItsPlace` and `TestARetiredFolderIsTakenBackOnlyOnPurpose` test the new one.
