# An upgrade that added `SetOp` and `SetAllOp` lost confirmed writes

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it showed.** The second version of a machine only had the library serve its strings. The checked rolling upgrade exited with 0, and 272 of 53,108 and 492 of 55,884 confirmed keys were gone, in two runs of two.

**Cause.** A leader logs a run of `SetOp`s, of any slots, as one command of `SetAllOp`. An old replica took that for a client's command, refused it for its slots, and stored nothing. The mixed model of a machine has one slot, and no such runs.

**Fix.** `upgrade` refuses a change of `SetAllOp` if the old version has a `SetOp`, since its runs stay in the logs. If only the new one has, it needs a full stop. Both hold with `--unchecked`, and for a reversal. Adding `SetAllOp` first, and `SetOp` in a second upgrade, needs no stop.
The tester's script takes the refusal for a failed set-up.

**Dropped.** Logging runs under an op of the library's own. It would need a level, and not mend the logs that 0.5.0 has written.

**A hole in the first fix.** It compared only two versions, and its hint advised taking `SetOp` out in one upgrade and changing `SetAllOp` in a second. An independent tester (a model) did so while a machine was away. That machine met the old runs on its return, and as leader had lost 748 of 748 and 996 of 996 confirmed keys of its group. So the refusal now counts every version that the folder has kept, and a rolling upgrade notes the op in `packed.txt` among the new version's sources, for machines that lack the earlier ones. Waiting for every machine instead would not cover an old disk.

**A hole in the second fix.** Release 0.5.0 left no note, so a folder without the version that had `SetOp` could not know of the runs. We had guessed that a machine which joins later has such a folder, but `join` copies every version. It is that of a machine which was away for both upgrades, any that is made from it, or an operator's earlier copy.
So unless its own folder already shows the runs, a change of `SetAllOp` now reads the versions of every machine. If one does not answer, it exits with 3.
On seven machines, 0.5.0 added `SetOp` and took it out while one was away. From that one's folder, the tool with the second fix changed `SetAllOp` on six hosts, and this one refused. That run did not go on to show lost keys.

**Cost.** `SetAllOp` changes only while every machine is up, so not by `plan` on stopped machines.

**What is left.** The runs go unseen if no machine has that version any more, since all were made anew from a folder without it, and the logs still reach back to it. Only refusing every change of `SetAllOp` would cover that, and the manual of 0.5.0 allows adding one.

**Data.** Replicas that were old during such an upgrade lack the keys.

**Tests.** `TestNoReplicaMeetsRunsOfWritesUnderAnOpThatItLacks`, `TestRunsOfWritesOutliveTheVersionThatLoggedThem`, `TestAFolderThatMissedAVersionAsksEveryMachineForItsRuns`.
