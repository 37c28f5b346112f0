# An upgrade that added `SetOp` and `SetAllOp` lost confirmed writes

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it showed.** The second version of a machine only had the library serve its strings. The checked rolling upgrade exited with 0, and 272 of 53,108 and 492 of 55,884 confirmed keys were gone, in two runs of two.

**Cause.** A leader logs a run of `SetOp`s, of any slots, as one command of `SetAllOp`. An old replica took that for a client's command, refused it for its slots, and stored nothing. The mixed model of a machine has one slot, and no such runs.

**Fix.** `upgrade` refuses a change of `SetAllOp` if the old version has a `SetOp`, since its runs stay in the logs. If only the new one has, it needs a full stop. Both hold with `--unchecked`, and for a reversal. Adding `SetAllOp` first, and `SetOp` in a second upgrade, needs no stop.
The tester's script takes the refusal for a failed set-up.

**Dropped.** Logging runs under an op of the library's own. It would need a level, and not mend the logs that 0.5.0 has written.

**A hole in the first fix.** It compared only two versions, and its hint advised taking `SetOp` out in one upgrade and changing `SetAllOp` in a second. An independent tester (a model) did so while a machine was away. That machine met the old runs on its return, and as leader had lost 748 of 748 and 996 of 996 confirmed keys of its group. So the refusal now counts every version that the folder has kept, and a rolling upgrade notes the op in `packed.txt` among the new version's sources, for machines that join later. Waiting for every machine instead would not cover an old disk.

**What is left.** A folder that has neither the version with `SetOp` nor that note cannot know of the runs: that of a machine which joined after 0.5.0 took `SetOp` out, for one. The second fix has a unit test, and was not run on a cluster.

**Data.** Replicas that were old during such an upgrade lack the keys.

**Tests.** `TestNoReplicaMeetsRunsOfWritesUnderAnOpThatItLacks`, `TestRunsOfWritesOutliveTheVersionThatLoggedThem`.
