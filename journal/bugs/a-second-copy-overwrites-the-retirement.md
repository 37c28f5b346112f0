# A second copy of a folder started after the first had run

**Found by** an independent tester (a model) of the fix for [a moved folder](a-moved-folders-original-still-starts.md), which caused or left it.

**How it showed.** A was copied to B and to C. B gave ticket 2. After a reboot C gave it again, and `verify` passed.

**Cause.** C wrote A's note without reading that it named B.

**Fix.** A host follows the notes to their end. That folder is the one with which it compares its log, and which it retires.

**Test.** `TestOfSeveralCopiesOnlyOneStarts` in `ops/cluster`, which failed before.

**Since then.** 5f2cc6b6 replaced this mechanism by `retire` and `adopt`, and deleted that test. `TestACopyOfAFolderThatWasNotRetiredCannotTakeItsPlace` and `TestARetiredFolderIsTakenBackOnlyOnPurpose` test the new one.
