# A symbolic link hid the original of a moved folder

**Found by** an independent tester (a model) of the fix for [a moved folder](a-moved-folders-original-still-starts.md), which caused or left it.

**How it showed.** The cluster ran with `--dir` at a link, which was then pointed at a copy on a new disk. After a reboot the original started, and the store answered 100 where 200 had been acknowledged.

**Cause.** The note named the link, so the copy took it for its own.

**Fix.** A note has the path with its links resolved, and folders are compared as files.

**Test.** `TestALinkThatIsPointedAtACopyDoesNotHideTheOriginal` in `ops/cluster`, which failed before.

**Since then.** 5f2cc6b6 replaced this mechanism by `retire` and `adopt`, and deleted that test. d5bc9560 brought it back, for the new mechanism.
