# A refused copy of a folder locked out its original

**Found by** an independent tester (a model) of the fix for [a moved folder](a-moved-folders-original-still-starts.md), which caused or left it.

**How it showed.** A copy was refused because its original was read-only. The untouched original was then refused as old.

**Cause.** The copy found that out after its boot, which had moved the shared witness.

**Fix.** Before the boot, the host writes and removes a file beside each note that it will change. A disk that fails between the two moments still has the old effect, and loses nothing: the copy starts once that is mended.

**Test.** `TestACopyThatCannotRetireItsOriginalDoesNotBoot` in `ops/cluster`, which failed before.

**Since then.** 5f2cc6b6 replaced this mechanism by `retire` and `adopt`, and deleted that test. `TestACopyOfAFolderThatWasNotRetiredCannotTakeItsPlace` and `TestARetiredFolderIsTakenBackOnlyOnPurpose` test the new one.
