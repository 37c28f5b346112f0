# A retired folder was refused after its data was brought back

**Found by** an independent tester (a model) of the fix for [a moved folder](a-moved-folders-original-still-starts.md), which caused or left it.

**How it showed.** The refusal said "bring the data back", and came again once the data was back.

**Cause.** Only the note was read.

**Fix.** A retired folder is judged like any copy: it starts if its log has its successor's last flush. If the successor is gone, nothing can show that, and the refusal names the note to delete.

**Test.** `TestARetiredFolderStartsOnceItsDataIsBack` in `ops/cluster`, which failed before.

**Since then.** 5f2cc6b6 replaced this mechanism by `retire` and `adopt`, and deleted that test. `TestACopyOfAFolderThatWasNotRetiredCannotTakeItsPlace` and `TestARetiredFolderIsTakenBackOnlyOnPurpose` test the new one.
