# A disk that garbles the page being written loses earlier, acknowledged writes (not fixed)

**Found by** an independent tester (a model). It cut the power of all three machines during a write, and filled that write's range with noise. Three acknowledged increments were gone, with no error.
Nothing is lost on a disk that leaves each sector old or new, or if only a minority is torn.

**Cause.** Direct writes are whole pages, so each flush begins with a copy of the log's last page, which holds flushed bytes.

**Tried.** Each flush filled its last page with empty blocks, which format 4 can read. The tester's steps then lost nothing, in one run. By the ratchet, for each operation:

| Load | Log bytes | Instructions |
| --- | --- | --- |
| `pipelined` | +14% | +8% |
| `headline` | +32% | +9% |
| `large` | +24% | +46% |
| `lone` | 17 times | 4.6 times |

It was not kept, because it was unfinished, and not because of that cost. A test of damage in `host` panicked, and in `verify` one test failed and one panicked; the causes were not found, and the rest of those packages did not run.
It also left recovery, which writes again the blocks that no flush is known to have covered, and those may have been acknowledged.

**What a fix needs.** One block of padding in a new format, which would save most of the instructions, and a recovery that writes those blocks to a new place.

**Test.** `TestAFlushWritesNoFlushedByteAgain` in `wal`, which is expected to fail.
