# A kill during recovery is called damage

**Open.** It costs a false warning, and no data. **Found by** an independent tester (a model), in a host's log from the audit's `TestReusedSegments`.

**How it shows.** A host is killed, and is killed again while it recovers. The third process logs "the disk is damaged or was cut short", keeps a copy of a segment as `damaged-N-NAME`, and boots `intact`.
With the second kill at recovery's first write to a segment, 6 of 9 restarts under load did so. None of 9 did after one kill.

**Cause.** Recovery puts the tail's blocks in their segment, and first in a shadow of its own (`overwrite` in `rewrite.go`), whose `Ahead` is 0.
After a kill between the two writes, that shadow has bytes which the segment never had. `noteMended` takes them for bytes that it has lost.

The segment stays in place, and the next recovery writes it from the shadow. But only three incidents' files are kept, so false ones can push out those of real damage.

**Test.** `TestAKillDuringRecoveryIsNoDamage` in `wal`, which is expected to fail.
