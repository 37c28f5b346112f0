# An upgrade that added `SetOp` and `SetAllOp` lost confirmed writes

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it showed.** The second version of a machine only had the library serve its strings. The checked rolling upgrade exited with 0, and 272 of 53,108 and 492 of 55,884 confirmed keys were gone, in two runs of two.

**Cause.** A leader logs a run of `SetOp`s, of any slots, as one command of `SetAllOp`. An old replica took that for a client's command, refused it for its slots, and stored nothing. The mixed model of a machine has one slot, and no such runs.

**Fix.** `upgrade` refuses a change of `SetAllOp` if the old version has a `SetOp`, since its runs stay in the logs. If only the new one has, it needs a full stop. Both hold with `--unchecked`, and for a reversal. Adding `SetAllOp` first, and `SetOp` in a second upgrade, needs no stop.
The tester's script takes the refusal for a failed set-up.

**Dropped.** Logging runs under an op of the library's own. It would need a level, and not mend the logs that 0.5.0 has written.

**What is left.** If one upgrade takes `SetOp` out and a second changes `SetAllOp`, a machine that is away for both, or goes back to a disk from before them, can still meet an old run. That was not tried.

**Data.** Replicas that were old during such an upgrade lack the keys.

**Test.** `TestNoReplicaMeetsRunsOfWritesUnderAnOpThatItLacks`.
