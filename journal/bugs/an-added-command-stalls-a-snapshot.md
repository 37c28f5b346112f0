# A command that a user added kept a snapshot from ending

[Noted](snapshot-never-ends.md) when the stock commands were mended, and then shown on real nodes: under pipelines of such a command on 16 values of 1 MB, a follower was still hollow after a minute.

**Cause.** A piece must carry the whole value of each key that such a command may have written. It covered eight of them, and earned the writers thousands.

**Fix.** Writers are charged what their entries will cost a piece, and earn nothing while such entries are uncovered. An entry also ends once those values reach `EntryBytes`, since one that exceeds a message starts the snapshot again.

**Test.** `TestASnapshotEndsUnderAnAddedCommand` in `cluster`.

**Cost.** During a snapshot, such a command runs only as fast as its values can be sent, and the group's other writes wait behind it.

An independent tester (a model) then found that 200 `APPEND`s to one value of 200 KB, in one pipeline, kept a follower hollow for 30 s.
`BytesChanged` counted the value for each command, so the entry cost 40 MB. It now goes by the entry's set of keys. `TestAnEntryCostsEachChangedValueOnce` failed before that.
Eight such loads on real nodes did not stall the old design again, so only that test shows the fix.
An entry also ends once the values that its `APPEND`s name reach `EntryBytes`, which the scene `appends` requires.

**Left.** An entry whose different values hold over 16 MiB still starts the snapshot again. Its changes would need several pieces, and so a cursor within an entry, which older nodes could not follow.
`TestASnapshotPassesAnEntryThatLeavesMoreThanAMessage` is expected to fail.
