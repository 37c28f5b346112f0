# A disk from before a reversal stays out

**Open.** It costs one node, and no data. No fix has been tried, and no test shows it.

**Found by** two independent testers (models) of [the fix for a disk from before an upgrade](an-old-disk-never-takes-the-version.md), on real clusters.

**How it shows.** A machine's whole folder goes back to a snapshot, and the cluster has since reversed the snapshot's version. The machine tries to catch up for ever. After a reversal to 0.5.0, emptying its data folder ends that.
After a reversed migration it does not, in 2 runs of 2. Copying `bin/` and `design/` from another machine as well did, in one run.

**Cause,** of the second, by the code: `beginAlone` compares the migrations of the two programs, and not those of the data.
