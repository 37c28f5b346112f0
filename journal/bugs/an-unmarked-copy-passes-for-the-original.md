# A copy of a folder that only earlier releases have run in passes for the original

**Open.** Found by reading [the rule for folders](../freshness.md).

**How it shows.** A cluster on one machine has run only under 0.4.0 or earlier. Its folder is copied without `run/`, or the original leaves its path. The original confirms more writes. After a reboot the copy starts, and serves without them.

**Cause.** Those releases left nothing in the data folder that says which folder it is.

**Why no rule helps.** The files' times can show that a folder is a copy: `cp -a` gives a file a birth after its last change. But they cannot show whether the original has run on.
A copy whose original was deleted at once has the same bits, and is the only data of a user who moved to another disk, or unpacked an archive. So a rule refuses both or neither, and data of every release must open.

| Option | Why not. None was built. |
| --- | --- |
| Require `adopt` once for each unmarked folder | Every upgrade from those releases would stop for an operator, who has no more to go by than before. |
| Require it only if the files are younger than their contents | It refuses each moved folder, and misses a copy that keeps no times. |
| Look for the original | It is done where 0.4.0 has noted a path. Nothing else names one. |

**Way around.** Start the original once with today's release, before you copy it. Delete earlier copies, or treat them as old disks.

**Test.** `TestACopyOfAnUnmarkedFolderIsNotTakenForIt` in `ops/cluster` is expected to fail. It takes the marks out of a copy of today's folder.
