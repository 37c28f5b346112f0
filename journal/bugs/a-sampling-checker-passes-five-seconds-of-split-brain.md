# A sampling checker passed five seconds of split brain

**Found by** an independent tester (a model) of the checker, on three real hosts. [An earlier fix](a-late-log-hides-an-overlap.md) had left it open.

**How it showed.** Under 0.8 MB of log a second, one machine was cut off for 22 s. Its node and another broke an invariant together for 5 s. `verify` gave `pass`, and `verify --replay` gave `fail`. The manual's bound is 250 ms.

**Cause.** There were three. A follower went back for a late log only if the invariant was not sampled. It went back only to the checkpoints before its marks, which had moved on during the partition. And where those came after the late steps, it called the invariant sampled, though no cut had those states at all.

**Fix.** The marks move as before, but now also say up to which clock each host was missed, and where the others' logs stood when that began. Keepers hold their copies from there, and any follower starts there. Hosts keep only their retention, as before.
A late step that writes a variable of an invariant sends the follower back. If it still meets states that are over 250 ms later, that is a gap, in a replay too. `status` now names the sampled invariants, where it gave their number.

| Option | Outcome |
| --- | --- |
| A gap for each late log | Not built. Right runs with a partition would lose their pass. |
| Hold the marks themselves | Not built. A log that is lost meanwhile would be a gap even if the silent host never took a step. |
| Hold a second place beside the marks | Chosen. Losing that log matters only if late steps come. |

**What failed.** The first try also used the held place to decide which copies an earlier check had overlooked. `TestMarksDoNotVouchForALogThatOnlyThisKeeperHasHeardOf` caught the pass that this gave.

**Cost.** While a host is silent, the copy of each log of its groups keeps up to 512 MiB more, or an eighth of the disk budget. A checker that starts then, or goes back, loads its states and replays that again. The time was not measured. Late steps beyond that bound are a gap, where they passed before.

**Tests.** In `late_test.go`. `TestALogThatComesTooLateLeavesAGap` replaces a test that required `pass` of a run with such an overlap.
