# A command that a user added kept a snapshot from ending

[Noted](bug-snapshot-never-ends.md) when the stock commands were mended, and then shown on real nodes: under pipelines of such a command on 16 values of 1 MB, a follower was still hollow after a minute.

**Cause.** A piece must carry the whole value of each key that such a command may have written. It covered eight of them, and earned the writers thousands.

**Fix.** Writers are charged what their entries will cost a piece, and earn nothing while such entries are uncovered. An entry also ends once those values reach `EntryBytes`, since one that exceeds a message starts the snapshot again.

**Test.** `TestASnapshotEndsUnderAnAddedCommand` in `cluster`.

**Cost.** During a snapshot, such a command runs only as fast as its values can be sent, and the group's other writes wait behind it.

**Left.** One command whose keys hold over 16 MiB still starts the snapshot again. That would need an entry's changes in several pieces.

An independent tester (a model) then found that far less will do: 200 `APPEND`s to one value of 200 KB, in one pipeline, kept a follower hollow for 30 s in three runs of three.
`BytesChanged` counts the value for each command, so the entry costs 40 MB. Costing it by its set of keys has not been tried. `TestAnEntryCostsEachChangedValueOnce` is expected to fail.
